package cli

import (
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"github.com/forkyard/forkyard/api"
)

// serviceFlags adds the flags that fill services. A header's value comes from the environment, as anybody can read a command line.
func serviceFlags(cmd *cobra.Command, services *map[string]*api.Service, usage string) {
	named := func(name string) *api.Service {
		if *services == nil {
			*services = map[string]*api.Service{}
		}
		if (*services)[name] == nil {
			(*services)[name] = &api.Service{Headers: map[string]string{}}
		}
		return (*services)[name]
	}
	cmd.Flags().Func("service", "`NAME=URL` of "+usage+" (repeatable)", func(text string) error {
		name, url, ok := strings.Cut(text, "=")
		if !ok {
			return errors.New("write it as NAME=URL")
		}
		named(name).Url = url
		return nil
	})
	cmd.Flags().Func("service-header", "`NAME:HEADER=VARIABLE` has the host add a secret from this environment to that service's requests (repeatable)",
		func(text string) error {
			name, rest, _ := strings.Cut(text, ":")
			header, variable, ok := strings.Cut(rest, "=")
			if !ok {
				return errors.New("write it as NAME:HEADER=VARIABLE")
			}
			if os.Getenv(variable) == "" {
				return fmt.Errorf("the environment has no variable %q", variable)
			}
			named(name).Headers[header] = os.Getenv(variable)
			return nil
		})
}
