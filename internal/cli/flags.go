package cli

import (
	"errors"
	"strconv"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/client"
)

// pairsFlag collects KEY=VALUE. Values may hold commas, which pflag's own map type would split.
type pairsFlag map[string]string

func (f *pairsFlag) Type() string   { return "KEY=VALUE" }
func (f *pairsFlag) String() string { return pairs(*f) }

func (f *pairsFlag) Set(text string) error {
	key, value, ok := strings.Cut(text, "=")
	if !ok || key == "" {
		return errors.New("write it as KEY=VALUE")
	}
	if *f == nil {
		*f = pairsFlag{}
	}
	(*f)[key] = value
	return nil
}

func labelFlag(cmd *cobra.Command, labels *map[string]string, usage string) {
	cmd.Flags().VarP((*pairsFlag)(labels), "label", "l", usage+" (repeatable)")
}

// megabytesFlag is a size such as 2GiB, or a bare number of MiB.
type megabytesFlag uint64

func (f *megabytesFlag) Type() string   { return "SIZE" }
func (f *megabytesFlag) String() string { return strconv.FormatUint(uint64(*f), 10) }

func (f *megabytesFlag) Set(text string) error {
	if _, err := strconv.ParseUint(text, 10, 64); err == nil {
		text += "MiB"
	}
	bytes, err := humanize.ParseBytes(text)
	if err != nil || bytes < 1<<20 {
		return errors.New("write it as 512MiB or 2GiB")
	}
	*f = megabytesFlag(bytes >> 20)
	return nil
}

// networkFlag is "open", "closed" or a list of addresses, ranges and host names.
type networkFlag struct{ to **api.Network }

func (f networkFlag) Type() string   { return "EGRESS" }
func (f networkFlag) String() string { return "" }

func (f networkFlag) Set(text string) error {
	if text == "open" || text == "closed" {
		*f.to = &api.Network{Open: text == "open"}
	} else {
		*f.to = &api.Network{Allow: strings.Split(text, ",")}
	}
	return nil
}

const networkUsage = `"open", "closed", or the addresses, ranges and host names that may be reached, separated by commas`

// startFlags adds the flags that shape new sandboxes, and returns what reads them.
func startFlags(cmd *cobra.Command) func() client.Options {
	limits, spec, flags := &api.Limits{}, &api.Spec{}, cmd.Flags()
	o := client.Options{Spec: spec}
	labelFlag(cmd, &o.Labels, "a label, which descendants inherit")
	flags.DurationVar(&o.TTL, "ttl", 0, "destroy it after this long, unless it is paused")
	flags.Uint32Var(&limits.Cpus, "cpus", 0, "the processors that its programs are shown (2 unless inherited)")
	flags.Var((*megabytesFlag)(&limits.MemoryMb), "memory", "memory limit (2GiB unless inherited)")
	flags.Var((*megabytesFlag)(&limits.DiskMb), "disk", "disk limit (10GiB unless inherited)")
	flags.Uint32Var(&limits.Processes, "processes", 0, "limit on processes and threads (4096 unless inherited)")
	flags.Uint32Var(&limits.CpuWeight, "cpu-weight", 0, "its share of a busy host, from 1 to 10000 (100 unless inherited)")
	flags.Uint32Var(&limits.OpenFiles, "open-files", 0, "limit on each process's open files (4096 unless inherited)")
	flags.Var(networkFlag{&spec.Network}, "network", networkUsage)
	flags.VarP((*pairsFlag)(&spec.Env), "env", "e", "a variable for its commands (repeatable)")
	flags.StringVarP(&spec.User, "user", "u", "", "the user that its commands run as")
	flags.StringVarP(&spec.Workdir, "workdir", "w", "", "the directory that its commands start in")
	// Off by default: Spec.still_between_calls in api/yard.proto says why.
	still := flags.Bool("still", false, "allow its processes to be suspended between calls, so that it can always be parked")
	// Off by default: ForkRequest.or_files_only in api/yard.proto says why.
	flags.BoolVar(&o.OrFilesOnly, "or-files-only", false, "start without the saved processes if they cannot be restored")
	serviceFlags(cmd, &spec.Services, "an HTTP server that is http://NAME inside, and whose requests outlive a pause")
	// Off by default: Spec.save_every in api/yard.proto says why.
	saveEvery := flags.Duration("save-every", 0, "save it between calls once it has changed and its last save is this old")
	placementFlags(cmd, &o)
	graftFlags(cmd, &o.Grafts)
	return func() client.Options {
		if flags.Changed("save-every") {
			spec.SaveEvery = durationpb.New(*saveEvery)
		}
		if proto.Size(limits) > 0 {
			spec.Limits = limits
		}
		if flags.Changed("still") {
			spec.StillBetweenCalls = still
		}
		return o
	}
}

func placementFlags(cmd *cobra.Command, o *client.Options) {
	cmd.Flags().StringVar(&o.Host, "host", "", "run on this host")
	cmd.Flags().DurationVar(&o.Queue, "queue", 0, "wait this long for capacity before being refused")
	_ = cmd.RegisterFlagCompletionFunc("host", complete(hostNames))
}
