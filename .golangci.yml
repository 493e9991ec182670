version: "2"
linters:
  default: standard
  enable: [bodyclose, copyloopvar, depguard, errorlint, gocritic, misspell, nilerr, revive, unconvert, unparam]
  settings:
    # A layer imports only the layers after it in this list; docs/architecture.md describes them.
    # Tests may import any layer.
    depguard:
      rules:
        deployment:
          files: ["${base-path}/internal/deployment/**", "!$test"]
          deny:
            - pkg: ringtalk/internal/testing
        server:
          files: ["${base-path}/internal/server/**", "!$test"]
          deny:
            - pkg: ringtalk/internal/testing
            - pkg: ringtalk/internal/deployment
        gateway:
          files: ["${base-path}/internal/gateway/**", "!$test"]
          deny:
            - pkg: ringtalk/internal/testing
            - pkg: ringtalk/internal/deployment
            - pkg: ringtalk/internal/server
        client:
          files: ["${base-path}/client/**", "!$test"]
          deny:
            - pkg: ringtalk/internal/testing
            - pkg: ringtalk/internal/deployment
            - pkg: ringtalk/internal/server
            - pkg: ringtalk/internal/gateway
        handset:
          files: ["${base-path}/internal/handset/**", "!$test"]
          deny:
            - pkg: ringtalk/internal/testing
            - pkg: ringtalk/internal/deployment
            - pkg: ringtalk/internal/server
            - pkg: ringtalk/internal/gateway
            - pkg: ringtalk/client
        recording:
          files: ["${base-path}/internal/recording/**", "!$test"]
          deny:
            - pkg: ringtalk/internal/testing
            - pkg: ringtalk/internal/deployment
            - pkg: ringtalk/internal/server
            - pkg: ringtalk/internal/gateway
            - pkg: ringtalk/client
            - pkg: ringtalk/internal/handset
        media:
          files: ["${base-path}/internal/media/**", "!$test"]
          deny:
            - pkg: ringtalk/internal/testing
            - pkg: ringtalk/internal/deployment
            - pkg: ringtalk/internal/server
            - pkg: ringtalk/internal/gateway
            - pkg: ringtalk/client
            - pkg: ringtalk/internal/handset
            - pkg: ringtalk/internal/recording
        floor:
          files: ["${base-path}/internal/floor/**", "!$test"]
          deny:
            - pkg: ringtalk/internal/testing
            - pkg: ringtalk/internal/deployment
            - pkg: ringtalk/internal/server
            - pkg: ringtalk/internal/gateway
            - pkg: ringtalk/client
            - pkg: ringtalk/internal/handset
            - pkg: ringtalk/internal/recording
            - pkg: ringtalk/internal/media
        alarm:
          files: ["${base-path}/internal/alarm/**", "!$test"]
          deny:
            - pkg: ringtalk/internal/testing
            - pkg: ringtalk/internal/deployment
            - pkg: ringtalk/internal/server
            - pkg: ringtalk/internal/gateway
            - pkg: ringtalk/client
            - pkg: ringtalk/internal/handset
            - pkg: ringtalk/internal/recording
            - pkg: ringtalk/internal/media
            - pkg: ringtalk/internal/floor
        cluster:
          files: ["${base-path}/internal/cluster/**", "!$test"]
          deny:
            - pkg: ringtalk/internal/testing
            - pkg: ringtalk/internal/deployment
            - pkg: ringtalk/internal/server
            - pkg: ringtalk/internal/gateway
            - pkg: ringtalk/client
            - pkg: ringtalk/internal/handset
            - pkg: ringtalk/internal/recording
            - pkg: ringtalk/internal/media
            - pkg: ringtalk/internal/floor
            - pkg: ringtalk/internal/alarm
        network:
          files: ["${base-path}/internal/network/**", "!$test"]
          deny:
            - pkg: ringtalk/internal/testing
            - pkg: ringtalk/internal/deployment
            - pkg: ringtalk/internal/server
            - pkg: ringtalk/internal/gateway
            - pkg: ringtalk/client
            - pkg: ringtalk/internal/handset
            - pkg: ringtalk/internal/recording
            - pkg: ringtalk/internal/media
            - pkg: ringtalk/internal/floor
            - pkg: ringtalk/internal/alarm
            - pkg: ringtalk/internal/cluster
        base:
          files: ["${base-path}/internal/base/**", "!$test"]
          deny:
            - pkg: ringtalk/internal/testing
            - pkg: ringtalk/internal/deployment
            - pkg: ringtalk/internal/server
            - pkg: ringtalk/internal/gateway
            - pkg: ringtalk/client
            - pkg: ringtalk/internal/handset
            - pkg: ringtalk/internal/recording
            - pkg: ringtalk/internal/media
            - pkg: ringtalk/internal/floor
            - pkg: ringtalk/internal/alarm
            - pkg: ringtalk/internal/cluster
            - pkg: ringtalk/internal/network
    misspell:
      ignore-rules: [cancelled]
  exclusions:
    generated: strict
    presets: [std-error-handling]
formatters:
  enable: [gofmt, goimports]
  settings:
    goimports:
      local-prefixes: [ringtalk]
issues:
  max-issues-per-linter: 0
  max-same-issues: 0
run:
  allow-parallel-runners: true
