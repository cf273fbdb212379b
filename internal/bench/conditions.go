package bench

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/internal/bench/report"
)

// watchConditions returns a function that gives the conditions since this call. diskFile, unless empty, is what `bench disk --json` printed.
func watchConditions(diskFile string) (func() report.Conditions, error) {
	var disk *report.Disk
	if diskFile != "" {
		data, err := os.ReadFile(diskFile)
		if err != nil {
			return nil, err
		}
		disk = new(report.Disk)
		if err := json.Unmarshal(data, disk); err != nil || disk.Seconds == 0 {
			return nil, fmt.Errorf("%s is not what `bench disk --json` prints", diskFile)
		}
	}
	before := stolenSeconds()
	return func() report.Conditions { return report.Conditions{Disk: disk, Stolen: stolenSeconds() - before} }, nil
}

// stolenSeconds is the CPU time that a hypervisor has taken from this machine since it started.
func stolenSeconds() float64 {
	const ticksPerSecond = 100
	var skipped, stolen uint64
	stat, _ := os.ReadFile("/proc/stat") // without it, nothing is known to be stolen
	_, _ = fmt.Sscanf(string(stat), "cpu %d %d %d %d %d %d %d %d", &skipped, &skipped, &skipped, &skipped, &skipped, &skipped, &skipped, &stolen)
	return float64(stolen) / ticksPerSecond
}

func diskCommand() *cobra.Command {
	var asJSON bool
	var length time.Duration
	cmd := &cobra.Command{
		Use:   "disk DIR",
		Short: "Measure how fast the disk beneath a directory takes sustained writes",
		Long: "Measure how fast the disk beneath a directory takes sustained writes. It needs 1 GiB free there, and keeps the disk busy meanwhile.\n" +
			"Save the result with --json, and give that file to a run with --disk.",
		Args: cobra.ExactArgs(1), SilenceUsage: true,
	}
	// Off by default, as a run's is.
	cmd.Flags().BoolVar(&asJSON, "json", false, "print one JSON object")
	cmd.Flags().DurationVar(&length, "for", 40*time.Second, "how long to write; it must outlast the disk's burst by a third")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if length < time.Second {
			return errors.New("--for must be at least a second")
		}
		disk, err := measureDisk(cmd.Context(), args[0], length)
		if err != nil {
			return err
		}
		return show(cmd, asJSON, disk, disk.String()+"\n")
	}
	return cmd
}

// measureDisk overwrites an unnamed file, past the page cache. The burst is the best twentieth of the time, and the sustained speed is that of the last quarter.
func measureDisk(ctx context.Context, dir string, length time.Duration) (*report.Disk, error) {
	const size, step, writers, parts = 1 << 30, 1 << 20, 8, 20
	file, err := os.OpenFile(dir, os.O_WRONLY|unix.O_DIRECT|unix.O_TMPFILE, 0o600)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	if err := unix.Fallocate(int(file.Fd()), 0, 0, size); err != nil {
		return nil, fmt.Errorf("making room in %s: %w", dir, err)
	}
	data, err := unix.Mmap(-1, 0, step, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS) // aligned, as O_DIRECT needs
	if err != nil {
		return nil, err
	}
	defer func() { _ = unix.Munmap(data) }()
	_, _ = rand.Read(data) // it never fails

	var next atomic.Int64
	var written [parts]atomic.Int64
	all, ctx := errgroup.WithContext(ctx)
	began := time.Now()
	for range writers {
		all.Go(func() error {
			for ctx.Err() == nil {
				if _, err := file.WriteAt(data, next.Add(step)%size); err != nil {
					return err
				}
				part := time.Since(began) * parts / length
				if part >= parts {
					return nil
				}
				written[part].Add(step)
			}
			return ctx.Err()
		})
	}
	if err := all.Wait(); err != nil {
		return nil, err
	}
	speeds := make([]float64, parts)
	for i := range speeds {
		speeds[i] = float64(written[i].Load()) / (1 << 20) / (length.Seconds() / parts)
	}
	disk := &report.Disk{Dir: dir, Seconds: length.Seconds(), Burst: slices.Max(speeds)}
	for _, speed := range speeds[parts-parts/4:] {
		disk.Sustained += speed / (parts / 4)
	}
	return disk, nil
}
