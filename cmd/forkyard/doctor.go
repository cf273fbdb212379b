package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"runtime"
	"strings"

	"github.com/spf13/cobra"

	"github.com/forkyard/forkyard/internal/doctor"
	"github.com/forkyard/forkyard/internal/version"
)

// A verdict is one line of `forkyard doctor`.
type verdict struct {
	Name    string `json:"name"`
	Status  string `json:"status"`
	Problem string `json:"problem,omitempty"`
}

func doctorCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "doctor", Short: "Say what this machine lacks to be a host", Args: cobra.NoArgs,
		Long: "Try each thing that a host needs, and then create, snapshot and fork one real sandbox. Nothing is left behind.",
	}
	flags := cmd.Flags()
	// Off, as people read the output by default. Turn it on for scripts, which then need not parse text. Nothing was measured. It has no
	// journal entry.
	asJSON := flags.Bool("json", false, "print JSON")
	dir := flags.String("dir", "/var/tmp", "where the trial keeps its files; best on the disk that the host will use, and need not exist yet")
	cmd.RunE = func(cmd *cobra.Command, _ []string) (lacking error) {
		parent, err := doctor.TrialParent(*dir)
		if errors.Is(err, fs.ErrPermission) { // the findings say what this user lacks
			parent = *dir
		} else if err != nil {
			return fmt.Errorf("--dir %s cannot hold the trial's files: %w", *dir, err)
		}
		out := cmd.OutOrStdout()
		var verdicts []verdict
		for _, f := range doctor.Diagnose(cmd.Context(), parent) {
			switch {
			case f.Err == nil:
				verdicts = append(verdicts, verdict{f.Name, "ok", ""})
			case f.Optional:
				verdicts = append(verdicts, verdict{f.Name, "warning", f.Err.Error()})
			default:
				verdicts = append(verdicts, verdict{f.Name, "MISSING", f.Err.Error()})
				lacking = errors.New("this machine cannot be a host until what is missing is there")
			}
		}
		if *asJSON {
			return errors.Join(lacking, json.NewEncoder(out).Encode(verdicts))
		}
		for _, v := range verdicts {
			fmt.Fprintf(out, "%-8s %s\n", v.Status, strings.TrimSuffix(v.Name+": "+v.Problem, ": "))
		}
		if lacking == nil {
			fmt.Fprintln(out, "This machine has all that a host needs.")
		}
		return lacking
	}
	return cmd
}

func versionCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "version", Short: "Print this program's version; `status` has those of a cluster's roles", Args: cobra.NoArgs}
	// Off by default, as doctor's is.
	asJSON := cmd.Flags().Bool("json", false, "print JSON")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if *asJSON {
			return json.NewEncoder(cmd.OutOrStdout()).Encode(map[string]string{"version": version.String(), "go": runtime.Version()})
		}
		_, err := fmt.Fprintln(cmd.OutOrStdout(), "forkyard", version.String())
		return err
	}
	return cmd
}
