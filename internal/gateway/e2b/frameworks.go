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

// E2B's SDKs change a Dockerfile's meaning before we see it, and keep their own time. This file recognises the frameworks
// whose rewards that can change. It refuses them, or if the operator takes the risk, does what can be done for them.

// A Framework scores what its sandboxes do.
type Framework string

// The frameworks that are known by their requests.
const (
	Harbor    Framework = "harbor"
	Inspect   Framework = "inspect"
	Verifiers Framework = "verifiers"
)

// Frameworks lists them all.
var Frameworks = []Framework{Harbor, Inspect, Verifiers}

// frameworkOf returns whose sandbox has those labels, or "".
func frameworkOf(labels map[string]string) Framework {
	switch {
	case labels["created_by"] == "inspect-ai":
		return Inspect
	case labels["runtime"] == "verifiers":
		return Verifiers
	case labels[harborTrialID] != "" || labels["environment_name"] != "" && labels["session_id"] != "":
		return Harbor
	}
	return builderOf(labels[labelTemplate])
}

// builderOf returns the framework that gives that name to a task's template, or "".
func builderOf(template string) Framework {
	if match := dockerTaskTemplate.FindStringSubmatch(template); match != nil {
		return Framework(match[1] + match[2])
	}
	return ""
}

func (h *Handler) risks(f Framework) bool { return slices.Contains(h.options.Risked, f) }

// refusals say why, and what to use instead. verifiers before 0.5 has nothing else to use, so only a rollout that a pause holds up is ended.
var refusals = map[Framework]string{
	Harbor: "Harbor's E2B provider drops a task's other containers and scores some faults of the cluster, so its rewards can be wrong. " +
		"Use `-e forkyard.harbor:ForkyardEnvironment` (docs/harbor.md)",
	Inspect: "Inspect's E2B provider shows a Dockerfile's ARG values to the sample and scores some faults of the cluster, so its scores " +
		"can be wrong. Use `--sandbox forkyard` (docs/inspect.md)",
}

// admit refuses a template or a sandbox to a framework that has a provider of ours.
func (h *Handler) admit(f Framework) error {
	if why := refusals[f]; why != "" && !h.risks(f) {
		return invalid("%s, or accept that with `forkyard gateway --e2b-allow %s`", why, f)
	}
	return nil
}

// dockerTaskTemplate matches the names that Harbor and Inspect give to a task's template, with any tag.
var dockerTaskTemplate = regexp.MustCompile(`^(?:(harbor)-[0-9a-f]{32}|(inspect)-[0-9a-f]{12})(?::|$)`)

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
	if _, isClusters := errors.AsType[*connect.Error](err); !isClusters || g.guestFacts == nil || g.framework == "" || ctx.Err() != nil {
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
	reconnects := g.framework == Verifiers
	if reconnects && g.stopping.Err() != nil || g.spoilt.Swap(true) {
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
