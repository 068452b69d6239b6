# An export that import refused (K102)

**Found by** a tester (a model). Once a retired secret's line was removed, `export` still wrote the keys that had ended with it, and `import` refused the whole file for them.

**Cause.** Such keys stay in the config, and the export did not look at their secret.

**Fix.** The export leaves them out.

**Test.** `TestAnExportLeavesOutTheKeysThatEndedWithTheirSecret`.
