package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/forkyard/forkyard/internal/wire"
)

const namesUsage = "the names and addresses by which a gateway or an etcd member is reached"

func keygenCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "keygen DIR",
		Short: "Make a cluster's authority and first API key; then issue and rotate its machines' keys",
		Long: `Make a cluster's authority and its first API key in DIR. Keep DIR on no machine of the cluster, and give each
of those a directory from 'keygen issue'. For a trial, DIR itself serves as --keys for every role, and for etcd.`,
		Args: cobra.ExactArgs(1),
	}
	names := cmd.Flags().StringSlice("names", nil, "for a trial: "+namesUsage)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if err := wire.Generate(args[0], *names); err != nil {
			return err
		}
		fmt.Fprintf(cmd.OutOrStdout(), `Keep %[1]s safe: it can act as any role. For each machine, run
    forkyard keygen issue %[1]s OUT --role ROLE [--names NAME]
Clients need a line of %[2]s as FORKYARD_API_KEY, and %[3]s as FORKYARD_CA.
`, args[0], wire.APIKeyFile, wire.CAFile)
		return nil
	}
	cmd.AddCommand(issueCommand(), tokenCommand(), apiKeyCommand(), rotateCommand())
	return cmd
}

// withAuthority makes a command whose first argument is the authority's directory.
func withAuthority(cmd *cobra.Command, run func(a *wire.Authority, args []string) error) *cobra.Command {
	cmd.RunE = func(_ *cobra.Command, args []string) error {
		a, err := wire.OpenAuthority(args[0])
		if err != nil {
			return err
		}
		return run(a, args[1:])
	}
	return cmd
}

func issueCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "issue DIR OUT", Short: "Write one machine's key directory to OUT", Args: cobra.ExactArgs(2)}
	roleNames := cmd.Flags().StringSlice("role", nil, "gateway, janitor, host or etcd; several for a machine that has several")
	names := cmd.Flags().StringSlice("names", nil, namesUsage)
	return withAuthority(cmd, func(a *wire.Authority, args []string) error {
		var roles []wire.Role
		for _, name := range *roleNames {
			roles = append(roles, wire.Role(name))
		}
		return a.Issue(args[0], roles, *names)
	})
}

func apiKeyCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "api-key DIR", Short: "Add an API key and print it; then issue the gateways' directories again", Args: cobra.ExactArgs(1)}
	return withAuthority(cmd, func(a *wire.Authority, _ []string) error {
		key, err := a.AddAPIKey()
		if err == nil {
			fmt.Fprintln(cmd.OutOrStdout(), key)
		}
		return err
	})
}

func rotateCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   fmt.Sprintf("rotate DIR %s|%s|%s", wire.TrustNew, wire.UseNew, wire.DropOld),
		Short: "Take one of the three steps that replace the authority, and with it every machine's key",
		Args:  cobra.ExactArgs(2),
	}
	return withAuthority(cmd, func(a *wire.Authority, args []string) error {
		step := wire.RotationStep(args[0])
		if err := a.Rotate(step); err != nil {
			return err
		}
		out := cmd.OutOrStdout()
		fmt.Fprintf(out, "Now issue every machine's directory again and restart it, one at a time, and give clients the new %s.\n", wire.CAFile)
		if step != wire.DropOld {
			fmt.Fprintf(out, "Only when all have it, go on with %s.\n", a.NextStep())
		}
		return nil
	})
}
