package api

// The default and the bound of Limits.Cpus.
const (
	DefaultCPUs = 2
	MaxCPUs     = 256
)

// The limits of a sandbox that neither asks for others nor inherits them.
const (
	DefaultMemoryMB  = 2048
	DefaultDiskMB    = 10240
	DefaultProcesses = 4096
)
