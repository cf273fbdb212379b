package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"strings"
	"time"
	"unicode"

	"github.com/spf13/cobra"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/client"
)

func logsCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "logs ID | --label KEY=VALUE", Short: "Show the latest commands of a sandbox or a snapshot, and how they ended",
		Long: "Show the latest commands of a sandbox or a snapshot: when each began, how it ended, the time that it lost, and the end\n" +
			"of its output. The log has 32 KiB, includes what ancestors ran, and outlives its sandbox. Reading it resumes nothing.",
		Args: cobra.MaximumNArgs(1), ValidArgsFunction: complete(sandboxIDs, snapshotIDs),
	}
	last := cmd.Flags().UintP("tail", "n", 0, "show only this many")
	var labels map[string]string
	labelFlag(cmd, &labels, "the latest 20 destroyed sandboxes with this label, or as many as --tail says")
	return define(cmd, func(ctx context.Context, s *session, args []string) error {
		if (len(args) == 0) == (len(labels) == 0) {
			return errors.New("name the sandbox either by id or with --label")
		}
		if len(args) == 0 {
			return s.printPastLogs(ctx, &api.ListRequest{Labels: labels, Limit: uint32(min(*last, math.MaxUint32))})
		}
		log, err := client.Call(ctx, s.Client, s.Yard.GetLog, &api.GetRequest{Id: args[0]})
		if err != nil {
			return err
		}
		if extra := len(log.Entries) - int(*last); *last > 0 && extra > 0 {
			log.Entries = log.Entries[extra:]
			log.Dropped += uint64(extra)
		}
		if s.json {
			return s.print(object(log))
		}
		if log.MaybePartial {
			s.remark("This is from when it left a host. If it ran again, on one that has died, those commands are missing.")
		}
		if log.Dropped > 0 {
			s.remark("Left out: %s.", plural(int(log.Dropped), "earlier command", "earlier commands"))
		}
		for _, entry := range log.Entries {
			printEntry(s.out, entry, args[0])
		}
		return nil
	})
}

func (s *session) printPastLogs(ctx context.Context, req *api.ListRequest) error {
	res, err := client.Call(ctx, s.Client, s.Yard.ListLogs, req)
	if err != nil {
		return err
	}
	if s.json {
		return s.print(objects(res.Logs))
	}
	for _, past := range res.Logs {
		printLines(s.out, "== ", past.Sandbox+" "+pairs(past.Labels))
		for _, entry := range past.Log.GetEntries() {
			printEntry(s.out, entry, past.Sandbox)
		}
	}
	return nil
}

func printEntry(w io.Writer, entry *api.LogEntry, subject string) {
	facts := outcomeOf(entry)
	if entry.Container != "" {
		facts = append(facts, "container "+entry.Container)
	}
	if entry.Sandbox != subject {
		facts = append(facts, "in "+entry.Sandbox)
	}
	fmt.Fprintf(w, "%s  %s\n", entry.Started.AsTime().Local().Format(time.DateTime), strings.Join(facts, ", "))
	printLines(w, "  $ ", entry.Command)
	printLines(w, "  | ", endOf(entry.Stdout, entry.StdoutSize))
	printLines(w, "  ! ", endOf(entry.Stderr, entry.StderrSize))
	printLines(w, "  ", entry.Error)
	printLines(w, "  ", entry.Exit.GetHint())
}

func outcomeOf(entry *api.LogEntry) []string {
	exit := entry.Exit
	if exit == nil && entry.Error != "" {
		return []string{"failed"}
	}
	if exit == nil {
		return []string{"running"}
	}
	took := time.Duration(exit.Timing.GetRunUs()) * time.Microsecond
	facts := []string{fmt.Sprintf("exit %d after %v", exit.Code, took.Round(time.Millisecond))}
	if lost := exit.Stalled.Total().Round(time.Millisecond); lost > 0 {
		facts = append(facts, fmt.Sprintf("stalled for %v", lost))
	}
	if exit.Stalled.GetInterrupted() {
		facts = append(facts, "interrupted as "+exit.Stalled.Reason)
	}
	if exit.OomKills > 0 {
		facts = append(facts, plural(int(exit.OomKills), "process", "processes")+" killed for memory")
	}
	return facts
}

func endOf(tail []byte, size uint64) string {
	if size > uint64(len(tail)) {
		return "…" + string(tail)
	}
	return string(tail)
}

// printLines drops control characters: the text may come from a sandbox or a registry, and must not be able to drive the terminal.
func printLines(w io.Writer, prefix, text string) {
	for line := range strings.Lines(text) {
		fmt.Fprintln(w, prefix+strings.Map(func(r rune) rune {
			if unicode.IsControl(r) && r != '\t' {
				return -1
			}
			return r
		}, line))
	}
}
