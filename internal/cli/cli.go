// Package cli holds the commands that talk to a cluster as its client.
//
// Results go to stdout: ids one a line, tables, or with --json one value.
// Progress, remarks and errors go to stderr.
package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"syscall"
	"time"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/client"
)

// patience is how long a command retries while the cluster is unavailable. Up to etcdPatience without etcd do not count.
const patience, etcdPatience = 90 * time.Second, 10 * time.Minute

// AddCommands gives root every client command, in groups.
func AddCommands(root *cobra.Command) {
	AddGroup(root, "Sandboxes",
		createCommand(), execCommand(), shellCommand(), attachCommand(), logsCommand(), reportCommand(), cpCommand(), forwardCommand(),
		lsCommand(), inspectCommand(), updateCommand(), pauseCommand(), holdCommand(), resumeCommand(), rmCommand(), dockerHostCommand(), dockerProxyCommand())
	AddGroup(root, "Snapshots and images",
		snapshotCommand(), forkCommand(), debugCommand(), rollbackCommand(), treeCommand(), diffCommand(), exportCommand(), imageCommand())
	AddGroup(root, "Operating a cluster",
		statusCommand(), gcCommand(), fsckCommand(), drainCommand(), forgetCommand(), raiseLevelCommand(), parkCommand(), evictCommand())
}

// AddGroup adds commands that the help lists under one title, in this order.
func AddGroup(root *cobra.Command, title string, commands ...*cobra.Command) {
	cobra.EnableCommandSorting = false
	root.AddGroup(&cobra.Group{ID: title, Title: title + ":"})
	for _, cmd := range commands {
		cmd.GroupID = title
		root.AddCommand(cmd)
	}
}

// exitStatus ends a command with a status of its own, and no message.
type exitStatus int

func (e exitStatus) Error() string { return fmt.Sprintf("exit status %d", int(e)) }

var advice = map[api.Failure_Kind]string{
	api.Refused:         "Nothing happened. Try again later, wait for capacity with --queue, or free some; `forkyard status` shows the hosts.",
	api.Unavailable:     "Check FORKYARD_URL and `forkyard status`, then try again.",
	api.SandboxLost:     "`forkyard resume ID` returns it to its last acknowledged state.",
	api.CommandTimeout:  "Raise --timeout, or leave the command running with --detach.",
	api.Interrupted:     "That was a fault of the cluster, not of the command. Do not rely on timeouts that it reported.",
	api.OutOfMemory:     "Create or fork the sandbox with more --memory.",
	api.Uncapturable:    "The sandbox runs on unharmed. End that process, and try again.",
	api.Corrupt:         "`forkyard fsck` lists what is damaged.",
	api.Unauthenticated: "Set FORKYARD_API_KEY, and FORKYARD_CA for a private authority; `forkyard up` writes what is needed to its env file.",
	api.Incompatible:    "If a save cannot be restored, add a host like the one that it was taken on; or `resume` or `fork` it with --or-files-only, which gives its files.",
}

// clusterError marks an error of a client command, which may come with advice.
type clusterError struct {
	error
	status int
}

func (e clusterError) Unwrap() error { return e.error }

// Report prints what a command's error means and what to do next, and returns the process's exit status.
func Report(w io.Writer, err error) int {
	if err == nil {
		return 0
	}
	if status, ok := errors.AsType[exitStatus](err); ok {
		return int(status)
	}
	text := err.Error()
	remote, isRemote := errors.AsType[*connect.Error](err)
	if isRemote {
		text = strings.Replace(text, remote.Error(), remote.Message(), 1) // the protocol's code adds nothing
	}
	printLines(w, "", "forkyard: "+text)
	failed, ok := errors.AsType[clusterError](err)
	if !ok {
		return 1
	}
	if next := advice[api.KindOf(err)]; isRemote && next != "" {
		fmt.Fprintln(w, next)
	}
	return failed.status
}

// session is one run of a client command.
type session struct {
	*client.Client
	in       io.Reader
	out, err io.Writer
	json     bool
	// exit is how the last command that was run through the session ended.
	exit *api.Exit
}

// runsPrograms annotates commands that pass on a program's exit status. Their
// own failures exit with 125, as docker's do, so that scripts can tell the two apart.
const runsPrograms = "runs-programs"

// define makes cmd connect to the cluster and call run.
func define(cmd *cobra.Command, run func(ctx context.Context, s *session, args []string) error) *cobra.Command {
	s, status := &session{}, 125
	if cmd.Annotations[runsPrograms] == "" {
		status = 1
		// Off, as people read the output by default. Turn it on for scripts, which then need not parse text. Nothing was measured. It has
		// no journal entry.
		cmd.Flags().BoolVar(&s.json, "json", false, "print JSON")
	}
	cmd.RunE = func(cmd *cobra.Command, args []string) (err error) {
		cmd.SilenceUsage = true
		s.in, s.out, s.err = cmd.InOrStdin(), cmd.OutOrStdout(), cmd.ErrOrStderr()
		started, told := time.Now(), make(chan struct{}, 1)
		s.Client, err = client.FromEnv(client.WithPatience(patience), client.WithEtcdPatience(etcdPatience), client.WithWarnings(s.warn), client.WithRetryHook(func(err error) {
			if time.Since(started) < time.Second {
				return
			}
			select {
			case told <- struct{}{}:
				s.remark("Retrying: %v", err)
			default:
			}
		}))
		if err == nil {
			defer s.Close()
			err = s.expandIDs(cmd.Context(), cmd.Use, args)
		}
		if err == nil {
			err = run(cmd.Context(), s, args)
		}
		if err != nil {
			return clusterError{err, status}
		}
		return nil
	}
	return cmd
}

// subject is what an id names: exactly one of these.
type subject struct {
	sandbox  *api.Sandbox
	snapshot *api.Snapshot
}

func (s *session) lookUp(ctx context.Context, id string) (subject, error) {
	missing := func(err error) bool { return api.KindOf(err) == api.NotFound || api.KindOf(err) == api.Invalid }
	snapshot, err := s.Snapshot(id).Get(ctx)
	if !missing(err) {
		return subject{snapshot: snapshot}, err
	}
	sandbox, err := s.Sandbox(id).Get(ctx)
	if missing(err) {
		err = api.Errorf(api.NotFound, "there is no sandbox or snapshot %q; `forkyard tree` shows what there is", id)
	}
	return subject{sandbox: sandbox}, err
}

// asSnapshot returns the snapshot with this id, or a new one of the sandbox
// with this id, which release deletes. A paused sandbox stays paused.
func (s *session) asSnapshot(ctx context.Context, id string) (snap *client.Snapshot, release func(), err error) {
	found, err := s.lookUp(ctx, id)
	if err != nil || found.snapshot != nil {
		return s.Snapshot(id), func() {}, err
	}
	// The time to live removes it if this process is killed first.
	taken, err := client.Call(ctx, s.Client, s.Yard.TakeSnapshot, &api.TakeSnapshotRequest{
		Target: s.Sandbox(id).Target(), Ttl: durationpb.New(time.Hour), LastSaved: found.sandbox.State == api.Sandbox_PAUSED,
	})
	snap = s.Snapshot(taken.GetId())
	return snap, func() { _ = snap.Delete(context.WithoutCancel(ctx)) }, err
}

// A completer lists what an argument may be.
type completer func(context.Context, *client.Client) []string

var fewEnough = &api.ListRequest{Limit: 500}

func sandboxIDs(ctx context.Context, c *client.Client) (ids []string) {
	res, _ := c.Yard.ListSandboxes(ctx, fewEnough)
	for _, box := range res.GetSandboxes() {
		ids = append(ids, cobra.CompletionWithDesc(box.Id, strings.TrimSpace(state(box)+" "+pairs(box.Labels))))
	}
	return ids
}

func snapshotIDs(ctx context.Context, c *client.Client) (ids []string) {
	res, _ := c.Yard.ListSnapshots(ctx, fewEnough)
	for _, snap := range res.GetSnapshots() {
		ids = append(ids, cobra.CompletionWithDesc(snap.Id, strings.TrimSpace("snapshot "+pairs(snap.Labels))))
	}
	return ids
}

func imageNames(ctx context.Context, c *client.Client) (names []string) {
	res, _ := c.Yard.ListImages(ctx, &api.ListImagesRequest{})
	for _, image := range res.GetImages() {
		names = append(names, image.Name)
	}
	return names
}

func hostNames(ctx context.Context, c *client.Client) (names []string) {
	res, _ := c.Yard.Status(ctx, &api.StatusRequest{Quick: true})
	for _, host := range res.GetHosts() {
		names = append(names, host.Name)
	}
	return names
}

func complete(completers ...completer) cobra.CompletionFunc {
	return func(_ *cobra.Command, _ []string, prefix string) (words []string, _ cobra.ShellCompDirective) {
		c, err := client.FromEnv()
		if err != nil {
			return nil, cobra.ShellCompDirectiveNoFileComp
		}
		defer c.Close()
		ctx, cancel := context.WithTimeout(context.Background(), 2*time.Second)
		defer cancel()
		for _, list := range completers {
			for _, word := range list(ctx, c) {
				if strings.HasPrefix(word, prefix) {
					words = append(words, word)
				}
			}
		}
		return words, cobra.ShellCompDirectiveNoFileComp
	}
}

// isUnredirected reports whether a stream is a terminal or /dev/null, rather than a file, a pipe or another device.
func isUnredirected(stream any) bool {
	f, ok := stream.(*os.File)
	if !ok {
		return false
	}
	info, err := f.Stat()
	if err != nil || info.Mode()&os.ModeCharDevice == 0 {
		return err != nil
	}
	null, err := os.Stat(os.DevNull)
	_, isTerminal := terminal(f)
	return isTerminal || err != nil || info.Sys().(*syscall.Stat_t).Rdev == null.Sys().(*syscall.Stat_t).Rdev
}
