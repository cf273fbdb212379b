package main

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/spf13/pflag"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/gateway"
	"github.com/forkyard/forkyard/internal/gateway/e2b"
	"github.com/forkyard/forkyard/internal/image"
)

// callerFlags are the operator's rules on what a gateway's callers may ask for.
type callerFlags struct {
	sizes, registries, mirrors []string
	logins                     string
	noOpenEgress               bool
}

func (f *callerFlags) add(flags *pflag.FlagSet) {
	flags.StringArrayVar(&f.sizes, "size", nil,
		"add or change a size that E2B's metadata may name (default sm=1cpu,2GiB md=2cpu,4GiB lg=4cpu,8GiB xl=8cpu,16GiB)")
	// None by default: gateway.Config.Registries says why.
	flags.StringSliceVar(&f.registries, "allow-registry", nil,
		"a registry at a private address that the cluster may pull from, as HOST[:PORT]; with http:// before it, it may be sent its login without TLS")
	flags.StringArrayVar(&f.mirrors, "registry-mirror", nil, "pull a registry's images from another, as REGISTRY=HOST[:PORT][/PATH]")
	flags.StringVar(&f.logins, "registry-logins", "", "the cluster's logins, in a file like Docker's config.json (default: those of 'docker login')")
	// Off by default: gateway.Config.NoOpenEgress says why.
	flags.BoolVar(&f.noOpenEgress, "no-open-egress", false,
		"refuse sandboxes whose egress is open, as that of E2B's is by default; lists of addresses and builds still work")
}

func (f *callerFlags) apply(config *gateway.Config) error {
	config.NoOpenEgress = f.noOpenEgress
	config.Registries = image.Registries{Allowed: f.registries, Mirrors: f.mirrors, Logins: f.logins}
	if err := config.Registries.Check(); err != nil {
		return err
	}
	config.E2B.Sizes = e2b.DefaultSizes()
	for _, text := range f.sizes {
		name, size, ok := parseSize(text)
		if !ok {
			return fmt.Errorf("--size: %q is not like xl=8cpu,16GiB, with 1 to %d processors and 16MiB to 1TiB", text, api.MaxCPUs)
		}
		config.E2B.Sizes[name] = size
	}
	return nil
}

var sizeForm = regexp.MustCompile(`^([^=]+)=(\d+)cpu,(.+)$`)

func parseSize(text string) (name string, size e2b.Size, ok bool) {
	parts := sizeForm.FindStringSubmatch(text)
	if parts == nil {
		return "", size, false
	}
	// What cannot be read is out of range.
	cpus, _ := strconv.ParseUint(parts[2], 10, 32)
	bytes, _ := humanize.ParseBytes(parts[3])
	ok = cpus >= 1 && cpus <= api.MaxCPUs && bytes >= 16<<20 && bytes <= 1<<40
	return parts[1], e2b.Size{CPUs: uint32(cpus), MemoryMB: bytes >> 20}, ok
}

// args returns the flags again, for the gateway that `up` starts.
func (f *callerFlags) args() (args []string) {
	if f.noOpenEgress {
		args = append(args, "--no-open-egress")
	}
	args = append(args, "--allow-registry="+strings.Join(f.registries, ","), "--registry-logins="+f.logins)
	for _, mirror := range f.mirrors {
		args = append(args, "--registry-mirror="+mirror)
	}
	for _, size := range f.sizes {
		args = append(args, "--size="+size)
	}
	return args
}
