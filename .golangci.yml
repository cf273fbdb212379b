version: "2"

linters:
  default: standard
  enable: [bodyclose, copyloopvar, depguard, errorlint, forbidigo, misspell, nolintlint, unconvert, usestdlibvars]
  settings:
    forbidigo:
      forbid:
        - pattern: ^[tb]\.Skip(f|Now)?$
          msg: a test installs what it needs, and never skips itself
    errorlint:
      # System calls return bare errnos, which are compared directly.
      comparison: false
    errcheck:
      exclude-functions:
        - golang.org/x/sys/unix.Close
        - syscall.Close
        - (net/http.ResponseWriter).Write
    # Imports point downwards only. Each rule lists the packages of this module that one package may
    # import. Roles (host, janitor, gateway) never import each other: they talk through api and ledger.
    # Only cmd/, internal/local and internal/doctor, which assemble the rest, and tests and their helpers may import anything.
    depguard:
      rules:
        api:
          files: ["**/api/**", "!$test", "!**/*test/*.go"]
          list-mode: lax
          deny: &upwards
            - pkg: github.com/forkyard/forkyard
              desc: imports point downwards only
          allow:
            - github.com/forkyard/forkyard/api
        client:
          files: ["**/client/**", "!$test", "!**/*test/*.go"]
          list-mode: lax
          deny: *upwards
          allow:
            - github.com/forkyard/forkyard/api
            - github.com/forkyard/forkyard/client
            - github.com/forkyard/forkyard/internal/wire
        wire:
          files: ["**/internal/wire/**", "!$test", "!**/*test/*.go"]
          list-mode: lax
          deny: *upwards
          allow:
            - github.com/forkyard/forkyard/api
            - github.com/forkyard/forkyard/internal/wire
        quota:
          files: ["**/internal/quota/**", "!$test"]
          list-mode: lax
          deny: *upwards
          allow:
            - github.com/forkyard/forkyard/api
        cpuclass:
          files: ["**/internal/{cpuclass,level,version}/**", "!$test"]
          list-mode: lax
          deny: *upwards
          allow:
            - github.com/forkyard/forkyard/internal/level
        pagecache:
          files: ["**/internal/store/pagecache/**", "!$test", "!**/*test/*.go"]
          list-mode: lax
          deny: *upwards
        chunk:
          files: ["**/internal/store/chunk/**", "!$test", "!**/*test/*.go"]
          list-mode: lax
          deny: *upwards
        blob:
          files: ["**/internal/store/blob/**", "!$test", "!**/*test/*.go"]
          list-mode: lax
          deny: *upwards
          allow:
            - github.com/forkyard/forkyard/internal/store/pagecache
            - github.com/forkyard/forkyard/internal/store/blob
        pack:
          files: ["**/internal/store/pack/**", "!$test", "!**/*test/*.go"]
          list-mode: lax
          deny: *upwards
          allow:
            - github.com/forkyard/forkyard/internal/store/pagecache
            - github.com/forkyard/forkyard/internal/store/chunk
            - github.com/forkyard/forkyard/internal/store/blob
        cache:
          files: ["**/internal/store/cache/**", "!$test", "!**/*test/*.go"]
          list-mode: lax
          deny: *upwards
          allow:
            - github.com/forkyard/forkyard/api
            - github.com/forkyard/forkyard/internal/store/pagecache
            - github.com/forkyard/forkyard/internal/store/chunk
            - github.com/forkyard/forkyard/internal/store/blob
            - github.com/forkyard/forkyard/internal/store/pack
        snapshot:
          files: ["**/internal/store/snapshot/**", "!$test", "!**/*test/*.go"]
          list-mode: lax
          deny: *upwards
          allow:
            - github.com/forkyard/forkyard/internal/quota
            - github.com/forkyard/forkyard/internal/panics
            - github.com/forkyard/forkyard/internal/store
        ledger:
          files: ["**/internal/ledger/**", "!$test", "!**/*test/*.go"]
          list-mode: lax
          deny: *upwards
          allow:
            - github.com/forkyard/forkyard/internal/level
            - github.com/forkyard/forkyard/api
            - github.com/forkyard/forkyard/internal/store/blob
            - github.com/forkyard/forkyard/internal/store/chunk
            - github.com/forkyard/forkyard/internal/store/pack
            - github.com/forkyard/forkyard/internal/store/snapshot
            - github.com/forkyard/forkyard/internal/ledger
            - github.com/forkyard/forkyard/internal/version
        image:
          files: ["**/internal/image/**", "!$test", "!**/*test/*.go"]
          list-mode: lax
          deny: *upwards
          allow:
            - github.com/forkyard/forkyard/internal/quota
            - github.com/forkyard/forkyard/api
            - github.com/forkyard/forkyard/internal/store/chunk
            - github.com/forkyard/forkyard/internal/store/pack
            - github.com/forkyard/forkyard/internal/store/snapshot
            - github.com/forkyard/forkyard/internal/sandbox/devices
            - github.com/forkyard/forkyard/internal/image
        leaves:
          files: ["**/internal/sandbox/{budget,cgroup,devices,egress,hostend,sockopt,spool,tracee}/**", "!$test", "!**/*test/*.go"]
          list-mode: lax
          deny: *upwards
          allow:
            - github.com/forkyard/forkyard/internal/panics
        jail:
          files: ["**/internal/sandbox/jail/**", "!$test", "!**/*test/*.go"]
          list-mode: lax
          deny: *upwards
          allow:
            - github.com/forkyard/forkyard/internal/sandbox/cgroup
            - github.com/forkyard/forkyard/internal/sandbox/egress
            - github.com/forkyard/forkyard/internal/sandbox/devices
            - github.com/forkyard/forkyard/internal/sandbox/sockopt
            - github.com/forkyard/forkyard/internal/sandbox/tracee
            - github.com/forkyard/forkyard/internal/sandbox/jail
        lazyfs:
          files: ["**/internal/sandbox/lazyfs/**", "!$test", "!**/*test/*.go"]
          list-mode: lax
          deny: *upwards
          allow:
            - github.com/forkyard/forkyard/api
            - github.com/forkyard/forkyard/internal/store
            - github.com/forkyard/forkyard/internal/sandbox/lazyfs
        disk:
          files: ["**/internal/sandbox/disk/**", "!$test", "!**/*test/*.go"]
          list-mode: lax
          deny: *upwards
          allow:
            - github.com/forkyard/forkyard/internal/level
            - github.com/forkyard/forkyard/internal/panics
            - github.com/forkyard/forkyard/internal/store
            - github.com/forkyard/forkyard/internal/sandbox/budget
            - github.com/forkyard/forkyard/internal/sandbox/disk/images
            - github.com/forkyard/forkyard/internal/sandbox/lazyfs
        pager:
          files: ["**/internal/sandbox/pager/**", "!$test", "!**/*test/*.go"]
          list-mode: lax
          deny: *upwards
          allow:
            - github.com/forkyard/forkyard/internal/panics
            - github.com/forkyard/forkyard/internal/store
            - github.com/forkyard/forkyard/internal/sandbox/tracee
        process:
          files: ["**/internal/sandbox/process/**", "!$test", "!**/*test/*.go"]
          list-mode: lax
          deny: *upwards
          allow:
            - github.com/forkyard/forkyard/internal/level
            - github.com/forkyard/forkyard/internal/panics
            - github.com/forkyard/forkyard/internal/sandbox/lazyfs/procstat
            - github.com/forkyard/forkyard/internal/wire/phase
            - github.com/forkyard/forkyard/internal/store/blob
            - github.com/forkyard/forkyard/internal/store/chunk
            - github.com/forkyard/forkyard/internal/store/pack
            - github.com/forkyard/forkyard/internal/store/pagecache
            - github.com/forkyard/forkyard/internal/store/snapshot
            - github.com/forkyard/forkyard/internal/sandbox/budget
            - github.com/forkyard/forkyard/internal/sandbox/devices
            - github.com/forkyard/forkyard/internal/sandbox/sockopt
            - github.com/forkyard/forkyard/internal/sandbox/tracee
            - github.com/forkyard/forkyard/internal/sandbox/egress
            - github.com/forkyard/forkyard/internal/sandbox/process
            - github.com/forkyard/forkyard/internal/sandbox/pager
            - github.com/forkyard/forkyard/internal/cpuclass
        files:
          files: ["**/internal/sandbox/files/**", "!$test"]
          list-mode: lax
          deny: *upwards
          allow:
            - github.com/forkyard/forkyard/api
            - github.com/forkyard/forkyard/internal/quota
            - github.com/forkyard/forkyard/internal/store
            - github.com/forkyard/forkyard/internal/sandbox/devices
            - github.com/forkyard/forkyard/internal/sandbox/egress
            - github.com/forkyard/forkyard/internal/sandbox/jail
            - github.com/forkyard/forkyard/internal/sandbox/tracee
        memlimit:
          files: ["**/internal/sandbox/memlimit/**", "!$test"]
          list-mode: lax
          deny: *upwards
          allow:
            - github.com/forkyard/forkyard/api
            - github.com/forkyard/forkyard/internal/sandbox/cgroup
            - github.com/forkyard/forkyard/internal/sandbox/jail
            - github.com/forkyard/forkyard/internal/sandbox/pager
            - github.com/forkyard/forkyard/internal/sandbox/process
        service:
          files: ["**/internal/sandbox/service/**", "!$test"]
          list-mode: lax
          deny: *upwards
          allow:
            - github.com/forkyard/forkyard/api
            - github.com/forkyard/forkyard/internal/panics
            - github.com/forkyard/forkyard/internal/sandbox/budget
            - github.com/forkyard/forkyard/internal/sandbox/hostend
            - github.com/forkyard/forkyard/internal/sandbox/spool
        command:
          files: ["**/internal/sandbox/command/**", "!$test"]
          list-mode: lax
          deny: *upwards
          allow:
            - github.com/forkyard/forkyard/api
            - github.com/forkyard/forkyard/internal/level
            - github.com/forkyard/forkyard/internal/panics
            - github.com/forkyard/forkyard/internal/store/chunk
            - github.com/forkyard/forkyard/internal/sandbox/budget
            - github.com/forkyard/forkyard/internal/sandbox/cgroup
            - github.com/forkyard/forkyard/internal/sandbox/devices
            - github.com/forkyard/forkyard/internal/sandbox/files
            - github.com/forkyard/forkyard/internal/sandbox/hostend
            - github.com/forkyard/forkyard/internal/sandbox/jail
            - github.com/forkyard/forkyard/internal/sandbox/memlimit
            - github.com/forkyard/forkyard/internal/sandbox/process
            - github.com/forkyard/forkyard/internal/sandbox/spool
            - github.com/forkyard/forkyard/internal/sandbox/stall
            - github.com/forkyard/forkyard/internal/sandbox/tracee
        sandbox:
          files: ["**/internal/sandbox/*.go", "!$test", "!**/*test/*.go"]
          list-mode: lax
          deny: *upwards
          allow:
            - github.com/forkyard/forkyard/internal/level
            - github.com/forkyard/forkyard/internal/cpuclass
            - github.com/forkyard/forkyard/internal/panics
            - github.com/forkyard/forkyard/api
            - github.com/forkyard/forkyard/internal/wire/phase
            - github.com/forkyard/forkyard/internal/store
            - github.com/forkyard/forkyard/internal/sandbox
        warden:
          files: ["**/internal/host/warden/**", "!$test", "!**/*test/*.go"]
          list-mode: lax
          deny: *upwards
          allow:
            - github.com/forkyard/forkyard/api
            - github.com/forkyard/forkyard/internal/wire
            - github.com/forkyard/forkyard/internal/sandbox/cgroup
            - github.com/forkyard/forkyard/internal/sandbox/jail
            - github.com/forkyard/forkyard/internal/sandbox/lazyfs
        host:
          files: ["**/internal/host/*.go", "!$test", "!**/*test/*.go"]
          list-mode: lax
          deny: *upwards
          allow:
            - github.com/forkyard/forkyard/internal/level
            - github.com/forkyard/forkyard/internal/quota
            - github.com/forkyard/forkyard/internal/panics
            - github.com/forkyard/forkyard/api
            - github.com/forkyard/forkyard/internal/wire
            - github.com/forkyard/forkyard/internal/store
            - github.com/forkyard/forkyard/internal/ledger
            - github.com/forkyard/forkyard/internal/image
            - github.com/forkyard/forkyard/internal/sandbox
            - github.com/forkyard/forkyard/internal/host
            - github.com/forkyard/forkyard/internal/cpuclass
        policy:
          files: ["**/internal/host/policy/**", "!$test"]
          list-mode: strict
          allow: [cmp, math, slices, time]
        governor:
          files: ["**/internal/host/governor/**", "!$test"]
          list-mode: lax
          deny: *upwards
          allow:
            - github.com/forkyard/forkyard/api
            - github.com/forkyard/forkyard/internal/store
            - github.com/forkyard/forkyard/internal/sandbox
            - github.com/forkyard/forkyard/internal/host/policy
            - github.com/forkyard/forkyard/internal/panics
        save:
          files: ["**/internal/host/save/**", "!$test"]
          list-mode: lax
          deny: *upwards
          allow:
            - github.com/forkyard/forkyard/internal/store
        janitor:
          files: ["**/internal/janitor/**", "!$test", "!**/*test/*.go"]
          list-mode: lax
          deny: *upwards
          allow:
            - github.com/forkyard/forkyard/internal/level
            - github.com/forkyard/forkyard/api
            - github.com/forkyard/forkyard/internal/wire
            - github.com/forkyard/forkyard/internal/store
            - github.com/forkyard/forkyard/internal/ledger
            - github.com/forkyard/forkyard/internal/janitor
        backup:
          files: ["**/internal/backup/**", "!$test"]
          list-mode: lax
          deny: *upwards
          allow:
            - github.com/forkyard/forkyard/internal/store
            - github.com/forkyard/forkyard/internal/ledger
            - github.com/forkyard/forkyard/internal/janitor
        gateway:
          files: ["**/internal/gateway/**", "!$test", "!**/*test/*.go"]
          list-mode: lax
          deny: *upwards
          allow:
            - github.com/forkyard/forkyard/internal/level
            - github.com/forkyard/forkyard/internal/quota
            - github.com/forkyard/forkyard/api
            - github.com/forkyard/forkyard/client
            - github.com/forkyard/forkyard/internal/wire
            - github.com/forkyard/forkyard/internal/store
            - github.com/forkyard/forkyard/internal/ledger
            - github.com/forkyard/forkyard/internal/image
            - github.com/forkyard/forkyard/internal/cpuclass
            - github.com/forkyard/forkyard/internal/gateway
            - github.com/forkyard/forkyard/internal/builder
            - github.com/forkyard/forkyard/internal/version
        builder:
          files: ["**/internal/builder/**", "!$test"]
          list-mode: lax
          deny: *upwards
          allow:
            - github.com/forkyard/forkyard/internal/quota
            - github.com/forkyard/forkyard/api
            - github.com/forkyard/forkyard/client
            - github.com/forkyard/forkyard/internal/image
        e2b:
          files: ["**/internal/gateway/e2b/**", "!$test", "!**/*test/*.go"]
          list-mode: lax
          deny: *upwards
          allow:
            - github.com/forkyard/forkyard/internal/version
            - github.com/forkyard/forkyard/internal/quota
            - github.com/forkyard/forkyard/internal/wire
            - github.com/forkyard/forkyard/api
            - github.com/forkyard/forkyard/client
            - github.com/forkyard/forkyard/internal/image
            - github.com/forkyard/forkyard/internal/builder
        cli:
          files: ["**/internal/cli/**", "!$test", "!**/*test/*.go"]
          list-mode: lax
          deny: *upwards
          allow:
            - github.com/forkyard/forkyard/api
            - github.com/forkyard/forkyard/client
            - github.com/forkyard/forkyard/internal/image
            - github.com/forkyard/forkyard/internal/builder
            - github.com/forkyard/forkyard/internal/cli
            - github.com/forkyard/forkyard/internal/gateway/docker
            - github.com/forkyard/forkyard/internal/level
        bench:
          files: ["**/internal/bench/**", "!$test", "!**/*test/*.go"]
          list-mode: lax
          deny: *upwards
          allow:
            - github.com/forkyard/forkyard/api
            - github.com/forkyard/forkyard/client
            - github.com/forkyard/forkyard/internal/image
            - github.com/forkyard/forkyard/internal/store/cache
            - github.com/forkyard/forkyard/internal/bench
        etcd:
          files: ["!**/internal/ledger/**", "!**/test/**", "!$test"]
          deny:
            - pkg: go.etcd.io
              desc: every etcd record and transaction belongs to ledger
        unsafe:
          files: ["!**/internal/sandbox/*/**", "!**/internal/host/warden/**", "!$test"]
          deny:
            - pkg: unsafe
              desc: unsafe code stays in the packages that talk to the kernel
  exclusions:
    presets: [std-error-handling]
    rules:
      - path: _test\.go
        linters: [errcheck, bodyclose]

formatters:
  enable: [gofmt]

run:
  allow-parallel-runners: true
  build-tags: [ceph, known, minio, stock]

issues:
  max-same-issues: 0
  max-issues-per-linter: 0
