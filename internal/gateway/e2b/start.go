package e2b

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/client"
)

const readyTimeout = 10 * time.Minute

// A startCommand leaves a template's processes running. A template that is built on that one runs it again, as the same user in the
// same directory, unless it has its own.
type startCommand struct{ script, ready, user, workdir string }

// startName is the script's $0 in an image's CMD. It tells a start command from a CMD that came from a registry.
const startName = "e2b-start"

// keptIn returns startup with the command as its CMD.
func (s startCommand) keptIn(startup *api.Startup) *api.Startup {
	startup = proto.CloneOf(cmp.Or(startup, &api.Startup{}))
	startup.Cmd = []string{"bash", "-c", s.script, startName, s.ready, s.user, s.workdir}
	return startup
}

func startCommandOf(image *api.Spec) startCommand {
	if cmd := image.GetStartup().GetCmd(); len(cmd) == 7 && cmd[3] == startName {
		return startCommand{cmd[2], cmd[4], cmd[5], cmd[6]}
	}
	return startCommand{}
}

// boot runs the start command, and waits until the ready command succeeds.
func (b *build) boot(ctx context.Context, box *client.Sandbox) error {
	ctx, stop := context.WithTimeoutCause(ctx, readyTimeout, errors.New("the ready command did not succeed in time"))
	defer stop()
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	if b.start.script != "" {
		b.log("Starting %s", b.start.script)
		start := b.shellIn(b.start.workdir, b.start.script, b.start.user)
		start.Background = true
		start.Unlogged = true
		start.MaxOutput = 1 << 62 // a server is not killed for its log
		started, err := box.Exec(ctx, start, client.Output{})
		if err != nil {
			return err
		}
		go func() {
			result, err := box.Attach(ctx, started.Command, client.Output{Stdout: b, Stderr: b})
			switch interruption := api.Verdict(result.Exit, nil); {
			case interruption != nil || result.Exit == nil:
				fail(cmp.Or(interruption, err))
			case result.Exit.Code != 0:
				fail(errors.Join(fmt.Errorf("the start command failed with exit status %d", result.Exit.Code), err))
			}
		}()
	}
	for b.start.ready != "" {
		check := b.shellIn(b.start.workdir, b.start.ready, b.start.user)
		check.Unlogged = true
		result, err := box.Exec(ctx, check, client.Output{Stdout: b, Stderr: b})
		if err == nil && result.Exit.OomKills > 0 { // as of a server that the start command has left running
			err = api.Errorf(api.OutOfMemory, "a process was killed, as the template passed its memory limit")
		}
		if err = cmp.Or(err, api.Verdict(result.Exit, nil)); err != nil || result.Exit.Code == 0 {
			return cmp.Or(context.Cause(ctx), err)
		}
		time.Sleep(250 * time.Millisecond)
	}
	return nil
}
