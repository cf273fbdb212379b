package builder

import (
	"context"
	"strings"
	"syscall"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/client"
)

// engineFiles are mounted over the image's own by Docker, so no step changes what a container finds there.
var engineFiles = []string{"/etc/hostname", "/etc/hosts", "/etc/resolv.conf"}

// keepingEngineFiles undoes what run does to them.
func keepingEngineFiles(run func(context.Context, *client.Sandbox) error) func(context.Context, *client.Sandbox) error {
	return func(ctx context.Context, box *client.Sandbox) error {
		before, err := readEngineFiles(ctx, box)
		if err == nil {
			err = run(ctx, box)
		}
		if err != nil {
			return err
		}
		after, err := readEngineFiles(ctx, box)
		if err != nil {
			return err
		}
		for name, text := range before {
			if now, found := after[name]; found && now == text {
				continue
			}
			if err := removeIfThere(ctx, box, name); err != nil { // it may be a link
				return err
			}
			if err := box.UploadFile(ctx, client.File{Path: name, User: "0"}, strings.NewReader(text)); err != nil {
				return err
			}
		}
		return nil
	}
}

const maxEngineFile = 64 << 10

// engineFile is a buffer with a limit, as a process that a step has left may make the file grow.
type engineFile []byte

func (f *engineFile) Write(p []byte) (int, error) {
	if len(*f)+len(p) > maxEngineFile {
		return 0, invalid("one of %v has grown while it was being read", engineFiles)
	}
	*f = append(*f, p...)
	return len(p), nil
}

// readEngineFiles leaves out any that is not a small regular file.
func readEngineFiles(ctx context.Context, box *client.Sandbox) (map[string]string, error) {
	texts := map[string]string{}
	for _, name := range engineFiles {
		info, err := box.Stat(ctx, name)
		if err == nil && info.Mode&syscall.S_IFMT == syscall.S_IFREG && info.Size <= maxEngineFile {
			var text engineFile
			err = box.Download(ctx, name, &text)
			texts[name] = string(text)
		}
		if err != nil && api.KindOf(err) != api.NotFound {
			return nil, err
		}
	}
	return texts, nil
}
