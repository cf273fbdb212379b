package doctor

import (
	"archive/tar"
	"bufio"
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/client"
	"github.com/forkyard/forkyard/internal/local"
)

// GuestFlag makes `forkyard doctor` call Guest. The trial sandbox holds no program but this one.
const GuestFlag = "in-sandbox"

const (
	guestProgram = "/forkyard"
	guestFile    = "/remembered"
	trialTimeout = 6 * time.Minute // an emulated machine that is short of cores has needed over three
)

// Guest keeps its first line of input in memory and in a file. After a second line it prints both.
func Guest(in io.Reader, out io.Writer) error {
	lines := bufio.NewReader(in)
	remembered, err := lines.ReadString('\n')
	if err != nil {
		return err
	}
	if err := os.WriteFile(guestFile, []byte(remembered), 0o644); err != nil {
		return err
	}
	if _, err := lines.ReadString('\n'); err != nil {
		return err
	}
	written, err := os.ReadFile(guestFile)
	if err != nil {
		return err
	}
	_, err = fmt.Fprint(out, remembered, string(written))
	return err
}

func trySandbox(ctx context.Context, parent string) Finding {
	const name = "creating, snapshotting and forking a sandbox"
	dir, err := os.MkdirTemp(parent, "forkyard-doctor-")
	if err != nil {
		return Finding{Name: name, Err: fmt.Errorf("%w; name a directory with --dir", err)}
	}
	defer os.RemoveAll(dir)
	ctx, cancel := context.WithTimeout(ctx, trialTimeout)
	defer cancel()
	config := local.Config{Dir: dir, Hosts: 1, Listen: "127.0.0.1:0", HostFlags: []string{"--memory", "1GiB"}}
	if err := local.Visit(ctx, config, forkOnce); err != nil {
		return Finding{Name: name, Err: fmt.Errorf("%w; the host's log ends:\n%s", err, logTail(filepath.Join(dir, "logs", "host0.log")))}
	}
	return Finding{Name: name}
}

func forkOnce(ctx context.Context, yard *client.Client) error {
	const image = "doctor"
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
		Argv: []string{guestProgram, "doctor", "--" + GuestFlag}, Stdin: []byte(word), KeepStdin: true, Background: true,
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
		time.Sleep(10 * time.Millisecond)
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

// guestImage returns a tar of this program, and of the libraries that it has mapped if it was not linked statically.
func guestImage() (io.Reader, error) {
	sources := map[string]string{guestProgram: "/proc/self/exe"}
	maps, err := os.ReadFile("/proc/self/maps")
	if err != nil {
		return nil, err
	}
	for word := range strings.FieldsSeq(string(maps)) {
		if strings.HasPrefix(word, "/") && strings.Contains(filepath.Base(word), ".so") {
			sources["/lib64/"+filepath.Base(word)] = word // for the loader, and for distributions that search there
			sources[word] = word
		}
	}
	var archive bytes.Buffer
	w := tar.NewWriter(&archive)
	for name, source := range sources {
		data, err := os.ReadFile(source)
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
