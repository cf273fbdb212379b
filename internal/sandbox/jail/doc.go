// Package jail confines processes: namespaces, id ranges, cgroups, seccomp,
// /dev and /proc, and the way out to the network.
//
// A Factory runs one zygote, a process of two pages that executes tables of
// system calls sent over a socket (init_amd64.s). Each Jail is a fork of it in
// new namespaces, where it serves as init.
//
// A sandbox of several containers has a Jail for each, and one more that holds them (containers.go).
//
// Invariants:
//   - Init is single-threaded and holds every capability of its own user
//     namespace. Nothing inside can trace it or read it.
//   - Init keeps no state but descriptors 3 and 4, so it is never captured.
//   - Init reaps its children at once, and reports each in order.
//   - When the daemon dies, init exits, and the kernel kills the jail.
package jail
