package e2b

import (
	"context"
	"errors"
	"log/slog"
	"regexp"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"

	"github.com/forkyard/forkyard/api"
)

// E2B's SDKs change a Dockerfile's meaning before we see it. This file recognises the
// frameworks whose tasks were written for Docker, and keeps that from changing a reward.

// dockerTaskTemplate matches the names that Harbor and Inspect give to a task's template.
var dockerTaskTemplate = regexp.MustCompile(`^(harbor-[0-9a-f]{32}|inspect-[0-9a-f]{12})$`)

var harborTemplate = regexp.MustCompile(`^harbor-[0-9a-f]{32}\b`)

// harborTrialID is the metadata that all the sandboxes of one attempt at a trial of Harbor's share.
const harborTrialID = "harbor.context_id"

// noteFault is for a trial's sandbox. Harbor would go on to a separate verifier without it, which then finds no answer.
func (g *guest) noteFault() {
	if g.trialID != "" {
		g.spoiltTrials.Set(g.trialID, struct{}{})
	}
}

// checkTrial refuses a further sandbox to a trial that has met a fault at this gateway.
func (h *Handler) checkTrial(metadata map[string]string) error {
	if _, spoilt := h.spoiltTrials.GetIfPresent(metadata[harborTrialID]); spoilt {
		return invalid("this trial has met a fault of the cluster, and gets no further sandbox, so that it is not scored")
	}
	return nil
}

// endSpoiltTrial destroys a framework's sandbox if err is a fault of ours, and waits for that while ctx lasts.
//
// Harbor goes on to its verifier after any exception of E2B's SDK, and an agent may catch one. Only a trial whose
// verifier cannot run is left without a reward. verifiers takes any exception for a dropped stream, and reads the exit code from a file.
// Inspect runs the command again.
func (g *guest) endSpoiltTrial(ctx context.Context, err error) {
	if _, isClusters := errors.AsType[*connect.Error](err); !isClusters || g.guestFacts == nil || !g.isTrial || ctx.Err() != nil {
		return
	}
	switch api.KindOf(err) {
	case api.Interrupted, api.Unavailable, api.Corrupt, api.Refused:
		g.noteFault()
	case api.SandboxLost:
		g.noteFault()
		return
	default:
		return
	}
	if g.reconnects && g.stopping.Err() != nil || g.spoilt.Swap(true) {
		return
	}
	slog.Warn("ending a framework's trial after a fault", "sandbox", g.box.ID, "error", err)
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), time.Hour)
		defer cancel()
		for api.KindOf(g.yard.Sandbox(g.box.ID).Destroy(ctx)) == api.Unavailable && ctx.Err() == nil {
			time.Sleep(time.Second)
		}
	}()
	select {
	case <-ended:
	case <-ctx.Done():
	}
}

// idleCommand matches the commands that only keep a container alive, or that end at once without a terminal.
var idleCommand = regexp.MustCompile(`^(/usr)?(/local)?(/bin/)?(` +
	`(bash|sh|zsh|python[0-9.]*|node)( -l| --login| -i)*|` +
	`((ba)?sh -c ')?(sleep (infinity|[0-9]+[dh]?)|tail -[fF] /dev/null)'?)$`)

// readyAfterDockerfile is the ready command that the SDKs add to a Dockerfile's CMD or ENTRYPOINT.
const readyAfterDockerfile = "sleep 20"

// adaptStartCommand deals with a start command that the SDK has made of a task's CMD or ENTRYPOINT.
//
// With Docker these frameworks replace CMD, so it never runs, but do run ENTRYPOINT. We cannot tell which
// of the two we were given, and either guess can make a correct solution score 0. So it is refused, unless it does nothing.
func (r *recipe) adaptStartCommand(template string) error {
	if r.StartCmd == "" || r.ReadyCmd != readyAfterDockerfile || !dockerTaskTemplate.MatchString(template) {
		return nil
	}
	if !idleCommand.MatchString(strings.TrimSpace(r.StartCmd)) {
		return invalid("E2B's SDK would run the Dockerfile's CMD or ENTRYPOINT (%.200s) during the build and keep its processes, "+
			"which Docker does not, so the task could score wrongly. Remove that line, or use Forkyard's own provider for this framework",
			r.StartCmd)
	}
	r.StartCmd = ""
	r.ReadyCmd = ""
	return nil
}

// harborEnvFile is where Harbor's last steps record the image's ENV without its ARG. It passes that to each command.
const harborEnvFile = "/var/lib/harbor/image-env"

// recordsOwnEnv reports whether the image needs none of the steps' variables. The SDKs send ARG
// as ENV, so leaving them all out is the only way to keep build arguments from the sandbox.
func (r *recipe) recordsOwnEnv(template string) bool {
	return dockerTaskTemplate.MatchString(template) && slices.ContainsFunc(r.Steps, func(s step) bool {
		return s.Type == "RUN" && len(s.Args) > 0 && strings.Contains(s.Args[0], "> "+harborEnvFile)
	})
}
