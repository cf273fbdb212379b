package e2b

import (
	"context"
	"errors"
	"log/slog"
	"regexp"
	"slices"
	"time"

	"connectrpc.com/connect"

	"github.com/forkyard/forkyard/api"
)

// E2B's SDKs change a Dockerfile's meaning before we see it, and keep their own time. This file recognises the frameworks
// whose rewards that can change. Harbor and Inspect are refused. A rollout of verifiers is served until it meets a fault.

// A framework scores what its sandboxes do.
type framework string

// The frameworks that are known by their requests.
const (
	harbor    framework = "harbor"
	inspect   framework = "inspect"
	verifiers framework = "verifiers"
)

// frameworkOf returns whose sandbox has those labels, or "".
func frameworkOf(labels map[string]string) framework {
	switch {
	case labels["created_by"] == "inspect-ai":
		return inspect
	case labels["runtime"] == "verifiers":
		return verifiers
	case labels["harbor.context_id"] != "" || labels["environment_name"] != "" && labels["session_id"] != "":
		return harbor
	}
	return builderOf(labels[labelTemplate])
}

// taskTemplate matches the names that Harbor and Inspect give to a task's template, with any tag.
var taskTemplate = regexp.MustCompile(`^(?:(harbor)-[0-9a-f]{32}|(inspect)-[0-9a-f]{12})(?::|$)`)

// builderOf returns the framework that gives that name to a task's template, or "".
func builderOf(template string) framework {
	if match := taskTemplate.FindStringSubmatch(template); match != nil {
		return framework(match[1] + match[2])
	}
	return ""
}

// refusal returns why the framework gets no template or sandbox, and what to use instead, or nil if it is served.
// verifiers before 0.5 has nothing else to use, so it is served.
func (f framework) refusal() error {
	switch f {
	case harbor:
		return invalid("Harbor's E2B provider drops a task's other containers and scores some faults of the cluster, so its rewards " +
			"can be wrong. Use `-e forkyard.harbor:ForkyardEnvironment` (docs/harbor.md)")
	case inspect:
		return invalid("Inspect's E2B provider shows a Dockerfile's ARG values to the sample and scores some faults of the cluster, " +
			"so its scores can be wrong. Use `--sandbox forkyard` (docs/inspect.md)")
	default:
		return nil
	}
}

// endSpoiltRollout destroys a sandbox of verifiers if err is a fault of ours, and waits for that while ctx lasts.
//
// verifiers takes any exception for a dropped stream, and then reads the exit code from a file. Only a rollout
// whose sandbox has gone is left without a reward. A gateway that stops has harmed nothing, as verifiers reconnects.
func (g *guest) endSpoiltRollout(ctx context.Context, err error) {
	if _, isClusters := errors.AsType[*connect.Error](err); !isClusters || g.guestFacts == nil || !g.rollout || ctx.Err() != nil {
		return
	}
	isFault := slices.Contains([]api.Failure_Kind{api.Interrupted, api.Unavailable, api.Corrupt, api.Refused}, api.KindOf(err))
	if !isFault || g.stopping.Err() != nil || g.spoilt.Swap(true) {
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
