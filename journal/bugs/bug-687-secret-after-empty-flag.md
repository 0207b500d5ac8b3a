# BUG-687: `--token= SECRET` printed the secret

**Finder.** An independent tester (a model) of the operator's tools, by reading.

**Symptom.** `seguectl status --token= SECRET` printed `unknown command "SECRET"`. So did `--token = SECRET`, `--s3-secret-key= SECRET`, and
`--token SECRET` after a flag that lacked its value.

**Cause.** The secret became a positional argument. Errors omitted only a value that was attached to a mistyped flag.

**Fix.** In the errors of all binaries, a placeholder replaces the argument after the flag of a secret. An empty `--token=` stays valid,
because scripts pass empty variables.

**Test.** `TestErrorOmitsASecretThatIsSeparatedFromItsFlag`.

**Cost.** An error also omits a name or path that follows an empty `--token=`.

**Remaining.** An argument below 16 bytes, which no token is, is replaced only where the error quotes it. A command that accepts the
argument as a name uses it as one.
