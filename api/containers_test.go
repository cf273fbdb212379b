package api_test

import (
	"strings"
	"testing"

	"github.com/forkyard/forkyard/api"
)

func specOf(names string) *api.Spec {
	spec := &api.Spec{}
	for name := range strings.FieldsSeq(names) {
		spec.Containers = append(spec.Containers, &api.Container{Name: name, User: name, Env: map[string]string{"OWN": name}})
	}
	return spec
}

func TestWhichContainerACallMeans(t *testing.T) {
	for _, c := range []struct {
		containers, name string
		want             int
	}{
		{"", "", 0}, {"", "db", -1}, {"web", "", 0}, {"db default main", "", 2}, {"db default", "", 1},
		{"db web", "", -1}, {"db web", "web", 1}, {"db main", "cache", -1},
	} {
		got, err := specOf(c.containers).ContainerIndex(c.name)
		if api.KindOf(err) == api.Invalid {
			got = -1
		}
		if got != c.want {
			t.Errorf("%q among %q is %d (%v), not %d", c.name, c.containers, got, err, c.want)
		}
	}
}

func TestASandboxsSettingsReachOnlyItsDefaultContainer(t *testing.T) {
	spec := specOf("db main")
	spec.Env, spec.User = map[string]string{"SEED": "1"}, "agent"
	if env, user, _ := spec.Defaults(0); len(env) != 1 || user != "db" {
		t.Errorf("the sidecar has %v and %s", env, user)
	}
	if env, user, _ := spec.Defaults(1); env["SEED"] != "1" || env["OWN"] != "main" || user != "agent" {
		t.Errorf("the default container has %v and %s", env, user)
	}
}
