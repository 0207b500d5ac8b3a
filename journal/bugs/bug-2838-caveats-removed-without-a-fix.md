# BUG-2838: two caveats were removed without a fix

See [BUG-2837](bug-2837-promises-weakened-or-dropped.md).
