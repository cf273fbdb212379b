# The parts of a sandbox

## The problem
`sandbox.Sandbox` had 198 methods, and half of all commits met there. Its state was in eleven fields, and four operations shared one capture that five booleans steered.

## What was done
- **`command`, `files` and `memlimit` are packages.** Each declares what it needs of its sandbox as an interface. A small type in `sandbox/for_*.go` implements that, so that `Sandbox` need not export its gate.
  `command.Sandbox` has 19 methods, which is the coupling that was there before and is now written down. The commands' messages kept their protobuf names, so no stored byte changed.
- **Stages** (`stage.go`) replace `booting`, `started`, `stopped` and `processesDropped`. Capturing and waking are no stages: they hold the whole gate, and nothing would read them.
  Being held or stuck can go with any stage, so those stay apart, as do `ran` and `trial`.
- **`snapshotRun`, `stopRun`, `parkRun` and `takeFiles`** are lists of the steps in `freeze.go` and `capture.go`. `purpose` is gone.

## What went wrong
- Most tests of commands and limits need a whole sandbox, and so stayed in `sandbox`. They reach inside through `for_tests.go` in each part.
- A test that counted the limiter's own kills was first given the count that has the kernel's too. It failed, as its program finds its limit by being killed.

## The second cut
That left 177 methods, as most of what had moved was the table's. Twelve parts then took their fields and methods with them, and left 58:
`Disks`, `Resources`, `Scratch`, `launcher`, `captures`, `parking`, `trials`, `watchdog`, `hints`, `jobs`, `clock` and `reading`.

They are types of the same package, and all but `clock` point back to their sandbox. Packages would each have needed the gate, the stage, the run and
the runtime through an interface, for a few hundred lines each. The parts are named fields and are not embedded, or their methods would still be the sandbox's.
The move was made by a program on `go/types`, so that no call could change its meaning. `Sandbox.mu` still guards some of their fields.

## Left
`Host` and `process.Sandbox` have over 60 methods.
