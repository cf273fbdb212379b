package api

// The default and the bound of Limits.Cpus.
const (
	DefaultCPUs = 2
	MaxCPUs     = 256
)
