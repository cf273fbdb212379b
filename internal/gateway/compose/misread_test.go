package compose

import (
	"strings"
	"testing"
)

// CMP-4, CMP-5 and CMP-6. The last service must have what is wanted, or else the refusal must.
func TestNothingIsSilentlyMisread(t *testing.T) {
	const shop, included = `a: {build: src, image: shop}`, `services: {db: {build: ., environment: {A: a}}}`
	for name, c := range map[string]struct {
		text, want string
		more       []string
	}{
		"another service's build": {text: `services: {` + shop + `, b: {image: "shop:latest"}}`, want: "image= build=/task/src"},
		"two builds of one name":  {text: `services: {` + shop + `, b: {build: ., image: shop}, c: {image: shop}}`, want: "several services build"},
		"a Dockerfile's base":     {text: `services: {` + shop + `, b: {build: .}}`, more: []string{"/task/Dockerfile", "FROM shop\n"}, want: "which the service a builds"},
		"a stage of that name":    {text: `services: {` + shop + `, b: {build: .}}`, more: []string{"/task/Dockerfile", "FROM i AS shop\nFROM shop\n"}, want: "build=/task "},
		"a file uses environment": {text: `services: {a: {image: i, env_file: v, environment: {H: db}}}`, more: []string{"/task/v", "A=pg://${H}/app\n"}, want: "A=pg://db/app"},
		"an unset variable":       {text: `services: {a: {image: i, env_file: v}}`, more: []string{"/task/v", "B=1\nA=${UNSET}\n"}, want: "line 2 of /task/v uses a variable that is unset"},
		"a branch not taken":      {text: `services: {a: {image: i, env_file: v}}`, more: []string{"/task/v", "B=${OWN:-${U}}\nA=x${U:+--flag=$U}\n"}, want: "A=x."},
		"a branch taken":          {text: `services: {a: {image: i, env_file: v}}`, more: []string{"/task/v", "A=${OWN:+${U}x}\n"}, want: "line 1 of"},
		"a quoted dollar":         {text: `services: {a: {image: i, env_file: v}}`, more: []string{"/task/v", "B=${U:-b}\nA='$U'\n"}, want: "A=$U"},
		"a bare name unsets":      {text: `services: {a: {image: i, env_file: v, environment: [A]}}`, more: []string{"/task/v", "A=file\n"}, want: "A=."},
		"the project's name":      {text: `{name: shop, services: {a: {image: i, environment: {A: "${COMPOSE_PROJECT_NAME}_db"}}}}`, want: "A=shop_db"},
		"a variable names it":     {text: `{name: x, services: {a: {image: i, environment: {A: "${COMPOSE_PROJECT_NAME}_db"}}}}`, more: []string{"/task/.env", "COMPOSE_PROJECT_NAME=shop\n"}, want: "A=shop_db"},
		"profiles with a space":   {text: `services: {a: {image: i}, b: {image: b, profiles: [b]}}`, more: []string{"/task/.env", "COMPOSE_PROFILES='a, b'\n"}, want: "image=b"},
		"an included build":       {text: `{include: [db/c.yaml], services: {db: {build: {args: {B: b}}}}}`, more: []string{"/task/db/c.yaml", included}, want: "`build` of the included service db"},
		"an included override":    {text: `{include: [db/c.yaml], services: {db: {environment: !override {B: b}}}}`, more: []string{"/task/db/c.yaml", included}, want: "`!override`"},
		"a plain amendment":       {text: `{include: [db/c.yaml], services: {db: {environment: {A: b}}}}`, more: []string{"/task/db/c.yaml", included}, want: "build=/task/db A=b"},
	} {
		t.Run(name, func(t *testing.T) {
			project, err := read(t, c.text, c.more...)
			var got string
			if err != nil {
				got = err.Error()
			} else {
				last := project.Services[len(project.Services)-1]
				got = "image=" + last.Container.Image + " build=" + last.Build.GetContext() + " A=" + last.Container.Env["A"] + "."
			}
			if !strings.Contains(got, c.want) {
				t.Errorf("got %q, want %q", got, c.want)
			}
		})
	}
}
