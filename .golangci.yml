version: "2"
run:
  # Every build tag, so that the suites which only CI runs are linted too.
  build-tags: [awscli, browser, prometheus, faults, known, mutants]
linters:
  default: standard
  enable: [bodyclose, copyloopvar, durationcheck, errorlint, gochecknoinits, misspell, nilnesserr, revive, unconvert, unparam, usestdlibvars, wastedassign]
  exclusions:
    presets: [std-error-handling]
  settings:
    misspell:
      locale: ""
issues:
  max-issues-per-linter: 0
  max-same-issues: 0
