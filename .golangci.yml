version: "2"

run:
  tests: true

linters:
  default: standard
  enable:
    - bodyclose
    - copyloopvar
    - depguard
    - durationcheck
    - errorlint
    - gocritic
    - misspell
    - nilnesserr
    - nolintlint
    - revive
    - unconvert
    - unparam
    - usestdlibvars
  settings:
    depguard:
      # Each layer of the coordinator imports only the layers that precede it here. The coordinator's
      # other packages, which make decisions from their arguments alone, import no layer.
      rules:
        decisions:
          files: ["**/coordinator/{eventlog,health,incidents,placement,rebuild,reconciler}/*.go", "!$test"]
          deny:
            - pkg: github.com/epochvol/epochvol/internal/coordinator$
            - pkg: github.com/epochvol/epochvol/internal/coordinator/clusterstate
            - pkg: github.com/epochvol/epochvol/internal/coordinator/allocation
            - pkg: github.com/epochvol/epochvol/internal/coordinator/deletion
            - pkg: github.com/epochvol/epochvol/internal/coordinator/lossreport
            - pkg: github.com/epochvol/epochvol/internal/coordinator/recovery
            - pkg: github.com/epochvol/epochvol/internal/coordinator/planner
            - pkg: github.com/epochvol/epochvol/internal/coordinator/commands
            - pkg: github.com/epochvol/epochvol/internal/coordinator/polling
        clusterstate:
          files: ["**/coordinator/clusterstate/*.go", "!$test"]
          deny:
            - pkg: github.com/epochvol/epochvol/internal/coordinator$
            - pkg: github.com/epochvol/epochvol/internal/coordinator/allocation
            - pkg: github.com/epochvol/epochvol/internal/coordinator/deletion
            - pkg: github.com/epochvol/epochvol/internal/coordinator/lossreport
            - pkg: github.com/epochvol/epochvol/internal/coordinator/recovery
            - pkg: github.com/epochvol/epochvol/internal/coordinator/planner
            - pkg: github.com/epochvol/epochvol/internal/coordinator/commands
            - pkg: github.com/epochvol/epochvol/internal/coordinator/polling
        allocation:
          files: ["**/coordinator/allocation/*.go", "!$test"]
          deny:
            - pkg: github.com/epochvol/epochvol/internal/coordinator$
            - pkg: github.com/epochvol/epochvol/internal/coordinator/deletion
            - pkg: github.com/epochvol/epochvol/internal/coordinator/lossreport
            - pkg: github.com/epochvol/epochvol/internal/coordinator/recovery
            - pkg: github.com/epochvol/epochvol/internal/coordinator/planner
            - pkg: github.com/epochvol/epochvol/internal/coordinator/commands
            - pkg: github.com/epochvol/epochvol/internal/coordinator/polling
        deletion:
          files: ["**/coordinator/deletion/*.go", "!$test"]
          deny:
            - pkg: github.com/epochvol/epochvol/internal/coordinator$
            - pkg: github.com/epochvol/epochvol/internal/coordinator/lossreport
            - pkg: github.com/epochvol/epochvol/internal/coordinator/recovery
            - pkg: github.com/epochvol/epochvol/internal/coordinator/planner
            - pkg: github.com/epochvol/epochvol/internal/coordinator/commands
            - pkg: github.com/epochvol/epochvol/internal/coordinator/polling
        lossreport:
          files: ["**/coordinator/lossreport/*.go", "!$test"]
          deny:
            - pkg: github.com/epochvol/epochvol/internal/coordinator$
            - pkg: github.com/epochvol/epochvol/internal/coordinator/recovery
            - pkg: github.com/epochvol/epochvol/internal/coordinator/planner
            - pkg: github.com/epochvol/epochvol/internal/coordinator/commands
            - pkg: github.com/epochvol/epochvol/internal/coordinator/polling
        recovery:
          files: ["**/coordinator/recovery/*.go", "!$test"]
          deny:
            - pkg: github.com/epochvol/epochvol/internal/coordinator$
            - pkg: github.com/epochvol/epochvol/internal/coordinator/planner
            - pkg: github.com/epochvol/epochvol/internal/coordinator/commands
            - pkg: github.com/epochvol/epochvol/internal/coordinator/polling
        planner:
          files: ["**/coordinator/planner/*.go", "!$test"]
          deny:
            - pkg: github.com/epochvol/epochvol/internal/coordinator$
            - pkg: github.com/epochvol/epochvol/internal/coordinator/commands
            - pkg: github.com/epochvol/epochvol/internal/coordinator/polling
        commands:
          files: ["**/coordinator/commands/*.go", "!$test"]
          deny:
            - pkg: github.com/epochvol/epochvol/internal/coordinator$
            - pkg: github.com/epochvol/epochvol/internal/coordinator/polling
        polling:
          files: ["**/coordinator/polling/*.go", "!$test"]
          deny:
            - pkg: github.com/epochvol/epochvol/internal/coordinator$
    nolintlint:
      require-explanation: true
      require-specific: true
  exclusions:
    generated: lax
    presets:
      # Unchecked errors of Close, Flush, os.Remove and the print functions.
      - std-error-handling
    rules:
      # Methods that implement an interface are documented on the interface.
      - linters: [revive]
        text: "^exported: exported method"
        path: ^internal/

formatters:
  enable:
    - gofmt

issues:
  max-issues-per-linter: 0
  max-same-issues: 0
