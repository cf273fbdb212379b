package command

import (
	"fmt"

	"github.com/forkyard/forkyard/api"
)

// requestHash is zero unless the key is to be checked. It leaves out limits, which a retry may work out anew, and input, which it may lack.
func requestHash(req *api.ExecRequest) uint64 {
	if !req.CheckKey {
		return 0
	}
	return hashKey(fmt.Sprintf("%q", []any{req.Script, req.Argv, req.Env, req.Workdir, req.User, req.Shell}))
}

func (c *command) checkRequest(req *api.ExecRequest) error {
	if req.CheckKey && c.Request != 0 && c.Request != requestHash(req) {
		return api.Errorf(api.AlreadyExists, "the key %q has started another command; attach to it by that id for its result", req.Target.GetKey())
	}
	return nil
}
