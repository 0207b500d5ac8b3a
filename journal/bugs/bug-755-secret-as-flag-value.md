# BUG-755: `--timeout --token=SECRET` printed the secret

**Finder.** An independent tester (a model) of the operator's tools.

**Symptom.** After a flag whose value was an unset shell variable, errors and retry notices had the token. So had `--token "" SECRET` and `help --token= SECRET`.

**Cause.** The parser took the whole next argument for the value. The fix of BUG-687 saw only returned errors, and only a secret right after its flag.

**Fix.** Each program refuses a secret's flag in the position of another flag's value, before it runs. An unknown help topic is an error, and empty arguments are skipped.

**Test.** `TestErrorOmitsASecretThatIsSeparatedFromItsFlag`.

**Cost.** `help` with an unknown command exits with status 1.
