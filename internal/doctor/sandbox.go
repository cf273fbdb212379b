package doctor

import (
	"archive/tar"
	"bytes"
	"context"
	"crypto/rand"
	"debug/elf"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/client"
	"github.com/forkyard/forkyard/internal/local"
)

const (
	// guestProgram is the machine's own. This program is a hundred times its size, which takes minutes to import under emulation.
	guestProgram = "/bin/sh"
	guestFile    = "/remembered"
	// guestScript keeps its first line of input in memory and in a file. After a second line it prints both.
	guestScript  = `read kept; echo $kept >` + guestFile + `; read second; read written <` + guestFile + `; echo $kept; echo $written`
	image        = "doctor"
	trialPrefix  = "forkyard-doctor-"
	trialTimeout = 6 * time.Minute // for an emulated machine that is short of cores
)

func trySandboxes(ctx context.Context, parent string) []Finding {
	const name = "creating, snapshotting and forking a sandbox"
	dir, err := os.MkdirTemp(parent, trialPrefix)
	if err != nil {
		return []Finding{{Name: name, Err: fmt.Errorf("%w; name a directory with --dir", err)}}
	}
	defer os.RemoveAll(dir)
	ctx, cancel := context.WithTimeout(ctx, trialTimeout)
	defer cancel()
	config := local.Config{Dir: dir, Hosts: 1, Listen: "127.0.0.1:0", HostFlags: []string{"--memory", "1GiB"}}
	containers := Finding{Name: "starting a sandbox with several containers", Optional: true}
	err = local.Visit(ctx, config, func(ctx context.Context, yard *client.Client) error {
		err := forkOnce(ctx, yard)
		if err == nil {
			containers.Err = startContainers(ctx, yard, filepath.Join(dir, "compose.yaml"))
		}
		return err
	})
	if err != nil {
		return []Finding{{Name: name, Err: fmt.Errorf("%w; the host's log ends:\n%s", err, logTail(filepath.Join(dir, "logs", "host0.log")))}}
	}
	return []Finding{{Name: name}, containers}
}

// startContainers writes its compose file to path.
func startContainers(ctx context.Context, yard *client.Client, path string) error {
	const service = "{image: " + image + ", mem_limit: 128m}"
	if err := os.WriteFile(path, []byte("services: {a: "+service+", b: "+service+"}"), 0o600); err != nil {
		return err
	}
	box, err := yard.CreateCompose(ctx, []string{path})
	if err != nil {
		return fmt.Errorf("%w; compose tasks cannot run here", err)
	}
	return box.Destroy(ctx)
}

func forkOnce(ctx context.Context, yard *client.Client) error {
	files, err := guestImage()
	if err != nil {
		return fmt.Errorf("make an image: %w", err)
	}
	if _, err := yard.ImportImage(ctx, image, &api.Spec{}, files); err != nil {
		return fmt.Errorf("import an image: %w", err)
	}
	box, err := yard.Create(ctx, image)
	if err != nil {
		return fmt.Errorf("create: %w", err)
	}
	word := rand.Text() + "\n"
	started, err := box.Exec(ctx, &api.ExecRequest{
		Argv: []string{guestProgram, "-c", guestScript}, Stdin: []byte(word), KeepStdin: true, Background: true,
	}, client.Output{})
	if err != nil {
		return fmt.Errorf("start a program: %w", err)
	}
	for {
		written, err := box.Read(ctx, guestFile)
		if string(written) == word {
			break
		}
		if err != nil && api.KindOf(err) != api.NotFound {
			return fmt.Errorf("wait for the program: %w", err)
		}
		time.Sleep(100 * time.Millisecond)
	}
	snapshot, err := box.Snapshot(ctx)
	if err != nil {
		return fmt.Errorf("snapshot: %w", err)
	}
	children, err := snapshot.Fork(ctx, 1)
	if err != nil {
		return fmt.Errorf("fork: %w", err)
	}
	child := children[0]
	if err := child.Input(ctx, started.Command, []byte("\n"), true); err != nil {
		return fmt.Errorf("write to the child: %w", err)
	}
	answer, err := child.Attach(ctx, started.Command, client.Output{})
	if err != nil {
		return fmt.Errorf("read from the child: %w", err)
	}
	if string(answer.Stdout) != word+word {
		return fmt.Errorf("the child answered %q and %q, not %q twice", answer.Stdout, answer.Stderr, word)
	}
	return errors.Join(child.Destroy(ctx), box.Destroy(ctx))
}

// guestFiles returns the shell, and what it loads.
func guestFiles() ([]string, error) {
	shell, err := elf.Open(guestProgram)
	if err != nil {
		return nil, err
	}
	defer shell.Close()
	list := exec.Command(guestProgram)
	list.Env = []string{"LD_TRACE_LOADED_OBJECTS=1"} // which musl ignores, but its loader is its C library
	names, err := list.Output()
	if loader := shell.Section(".interp"); loader != nil && err == nil {
		var name []byte
		name, err = loader.Data()
		names = append(names, bytes.TrimRight(name, "\x00")...)
	}
	paths := slices.DeleteFunc(strings.Fields(guestProgram+" "+string(names)), func(word string) bool { return word[0] != '/' })
	slices.Sort(paths)
	return slices.Compact(paths), err
}

func guestImage() (io.Reader, error) {
	paths, err := guestFiles()
	if err != nil {
		return nil, err
	}
	var archive bytes.Buffer
	w := tar.NewWriter(&archive)
	for _, name := range paths {
		data, err := os.ReadFile(name)
		if err != nil {
			return nil, err
		}
		if err := w.WriteHeader(&tar.Header{Name: name[1:], Mode: 0o755, Size: int64(len(data))}); err != nil {
			return nil, err
		}
		if _, err := w.Write(data); err != nil {
			return nil, err
		}
	}
	return &archive, w.Close()
}

func logTail(path string) string {
	text, _ := os.ReadFile(path) // a host that never started has none
	lines := strings.Split(strings.TrimSpace(string(text)), "\n")
	return "    " + strings.Join(lines[max(0, len(lines)-5):], "\n    ")
}
