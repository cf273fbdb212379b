package compose

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime/debug"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/proto"

	"github.com/forkyard/forkyard/api"
)

// The library's time and memory can grow exponentially with a file, and nothing stops it. So each request is read by a process of
// its own, which the kernel holds to these limits (rule 11). They count its own work, so a busy machine refuses no more than an idle one.
const (
	maxReaders    = 4
	readerMemory  = 256 << 20
	readerSeconds = 5
)

const (
	// readerName is the first argument of such a process. It takes a ReadComposeRequest on its input, and prints a ComposeProject.
	readerName = "forkyard-compose"
	// exitInvalid means that it has printed the reason for a refusal instead.
	exitInvalid = 3
	// exitFailed means that it could not begin. Any other status is the runtime's, which has run out of memory or stack.
	exitFailed = 1
)

// Read implements Compose.
func (s *Service) Read(ctx context.Context, req *api.ReadComposeRequest) (*api.ComposeProject, error) {
	request, err := proto.Marshal(req)
	if err != nil || len(req.Paths) == 0 || len(request) > maxRequestBytes {
		return nil, invalid("give at least one compose file, and at most %d KiB with all that it includes", maxRequestBytes>>10)
	}
	if err := s.readers.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer s.readers.Release(1)
	reader := exec.CommandContext(ctx, "/proc/self/exe")
	reader.Args[0], reader.Env, reader.Stdin = readerName, []string{"GOMAXPROCS=1"}, bytes.NewReader(request)
	answer, err := reader.Output()
	switch end := reader.ProcessState; {
	case err == nil:
		project := new(api.ComposeProject)
		return project, proto.Unmarshal(answer, project)
	case ctx.Err() != nil:
		return nil, ctx.Err()
	case end.ExitCode() == exitInvalid:
		return nil, invalid("%s", answer)
	case end.ExitCode() > exitFailed || end != nil && (end.UserTime()+end.SystemTime()).Seconds() >= readerSeconds:
		return nil, invalid("%s cannot be read within %d MiB of memory and %d s of CPU time", req.Paths[0], readerMemory>>20, readerSeconds)
	}
	return nil, api.Errorf(api.Unavailable, "the process that reads compose files has failed: %v", err)
}

// init takes over if this process is a reader.
func init() {
	if len(os.Args) == 0 || os.Args[0] != readerName {
		return
	}
	answer, err := readInput()
	status := 0
	if api.KindOf(err) == api.Invalid {
		answer, status = []byte(api.FailureOf(err).Message), exitInvalid
	} else if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(exitFailed)
	}
	_, _ = os.Stdout.Write(answer) // that fails only if the gateway has gone
	unix.Exit(status)              // under the race detector, os.Exit waits for a second
}

func readInput() ([]byte, error) {
	request, err := io.ReadAll(os.Stdin)
	req := new(api.ReadComposeRequest)
	if err := errors.Join(err, proto.Unmarshal(request, req), limitSelf()); err != nil {
		return nil, err
	}
	project, err := readFiles(context.Background(), req)
	if err != nil {
		return nil, err
	}
	if proto.Size(project) > maxRequestBytes {
		return nil, invalid("the settings of %s come to over %d KiB", req.Paths[0], maxRequestBytes>>10)
	}
	return proto.Marshal(project)
}

// limitSelf sets the limits, on top of what the program's start has taken.
func limitSelf() error {
	self, err := procfs.Self()
	if err != nil {
		return err
	}
	status, statusErr := self.NewStatus()
	stat, statErr := self.Stat()
	if err := errors.Join(statusErr, statErr); err != nil {
		return err
	}
	debug.SetMemoryLimit(readerMemory / 2)
	memory, seconds := status.VmData+readerMemory, uint64(stat.CPUTime())+readerSeconds+1
	return errors.Join(
		unix.Setrlimit(unix.RLIMIT_DATA, &unix.Rlimit{Cur: memory, Max: memory}),
		unix.Setrlimit(unix.RLIMIT_CPU, &unix.Rlimit{Cur: seconds, Max: seconds}),
	)
}
