package sandbox

import (
	"context"
	"errors"
	"testing"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/sandbox/process"
	"github.com/forkyard/forkyard/internal/store/snapshot"
)

// A hookedFiller calls before ahead of each FillTemporary, which fails if that does.
type hookedFiller struct {
	process.Filler
	before func() error
}

func (f hookedFiller) FillTemporary(ctx context.Context, thread int, path, original string, data snapshot.Blob) error {
	if err := f.before(); err != nil {
		return err
	}
	return f.Filler.FillTemporary(ctx, thread, path, original, data)
}

func TestAFirstWriteToASparseOrLargeFile(t *testing.T) {
	y := newYard(t)
	parent := y.create(t, nil)
	parent.sh("head -c 9M /dev/urandom >/large; head -c 1M /dev/urandom >/sparse; truncate -s 40M /sparse; chmod 4750 /large /sparse; ln /sparse /link")
	const write, show = ": 1<>/large 2<>/sparse", "sha256sum /large /sparse /link; stat -c '%s %a %y %h' /large /link"
	want, saved := parent.sh(show), parent.snapshot()
	fork := func(t *testing.T, before func() error) box {
		b := y.start(t, saved, Options{Child: true})
		b.sh("true")
		if before != nil {
			filler := hookedFiller{b.Disks.main, before}
			b.current().processes.SetDisk(process.Disk{Tree: b.Disks.tree, Reader: y.cfg.Chunks, OpenWritten: b.Disks.main.OpenWritten, Filler: filler})
		}
		return b
	}

	t.Run("HoldsUpNoSibling", func(t *testing.T) {
		reached, goOn := make(chan bool), make(chan bool)
		writer, sibling := fork(t, func() error { reached <- true; <-goOn; return nil }), fork(t, nil)
		writer.must(&api.ExecRequest{Target: key("writer"), Background: true, Script: write})
		for _, name := range []string{"/large", "/sparse"} {
			<-reached
			sibling.sh("python3 -c 'open(\"" + name + "\").seek(0, 2)'; : 1<>" + name)
			goOn <- true
		}
		writer.attach("writer")
		equal(t, writer.sh(show), want)
		equal(t, sibling.sh(show), want)
		equal(t, writer.replaceByChild(y).sh(show), want)
	})
	t.Run("KeepsTheDataIfItsFillFails", func(t *testing.T) {
		b := fork(t, func() error { return errors.New("a test has failed it") })
		b.sh(write)
		equal(t, b.sh(show), want)
		if used := b.Usage().DiskBytes >> 20; used > 12 {
			t.Errorf("10 MiB of data took %d MiB", used)
		}
	})
}
