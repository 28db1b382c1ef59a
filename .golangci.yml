version: "2"

run:
  tests: true
  allow-parallel-runners: true

linters:
  default: standard # errcheck, govet, ineffassign, staticcheck, unused
  enable:
    - bodyclose
    - copyloopvar
    - depguard
    - errname
    - errorlint
    - gocritic
    - makezero
    - misspell
    - modernize
    - nilerr
    - nolintlint
    - predeclared
    - revive
    - sloglint
    - unconvert
    - usestdlibvars
    - wastedassign
  settings:
    depguard:
      rules:
        superseded:
          deny:
            - pkg: math/rand$
              desc: use math/rand/v2
            - pkg: io/ioutil
              desc: use io and os
        product:
          files: ["!$test", "!**/internal/testing/**", "!**/routetest/**"]
          deny:
            - pkg: github.com/hivelane/hivelane/internal/testing
              desc: a feature belongs in internal/dev
    gocritic:
      disabled-checks:
        - appendAssign # Appending into a reused buffer is the idiom of the message path.
    misspell:
      ignore-rules: [mosquitto]
    nolintlint:
      require-explanation: true
      require-specific: true
    revive:
      rules:
        - name: context-as-argument
          arguments:
            - allowTypesBefore: "*testing.T,testing.TB"
        - name: error-return
        - name: error-strings
        - name: indent-error-flow
        - name: package-comments
        - name: receiver-naming
        - name: superfluous-else
        - name: unreachable-code
        - name: var-naming
    sloglint:
      static-msg: true
      key-naming-case: snake
  exclusions:
    presets:
      - std-error-handling # Close, Flush, Remove and printing to the terminal

formatters:
  enable:
    - gofmt
    - goimports

issues:
  max-issues-per-linter: 0
  max-same-issues: 0
