package command

import "github.com/forkyard/forkyard/api"

// Defaults returns the variables and the user of a command that asks for none.
func (t *Table) Defaults(container int) (variables []string, uid uint32, err error) {
	program, err := t.programFor(t.Containers.placeAt(container), &api.ExecRequest{Script: ":"})
	return program.Env, program.UID, err
}
