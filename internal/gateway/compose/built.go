package compose

import (
	"bytes"
	"regexp"
	"slices"
	"strings"

	"github.com/compose-spec/compose-go/v2/types"
	"google.golang.org/protobuf/proto"

	"github.com/forkyard/forkyard/api"
)

// Beside `build`, `image` names the result. No image gets that name here, so a use of it would find some other image.

// imageInDockerfile matches the ways in which a Dockerfile names an image.
var imageInDockerfile = regexp.MustCompile(`(?im)(?:^\s*FROM\s+(?:--\S+\s+)*|[-,=]from=)([^\s,]+)`)

func shortName(image string) string {
	return strings.TrimSuffix(strings.TrimPrefix(strings.TrimPrefix(image, "docker.io/"), "library/"), ":latest")
}

// shareBuilds gives each service whose image another service builds that build. It refuses a Dockerfile that uses such an image.
func (r *reading) shareBuilds(project *types.Project, services []*api.ComposeService) error {
	builders := map[string][]*api.ComposeService{}
	for _, service := range services {
		if name := project.Services[service.Container.Name].Image; name != "" && service.Build != nil {
			builders[shortName(name)] = append(builders[shortName(name)], service)
		}
	}
	for _, service := range services {
		c := service.Container
		if service.Build != nil && len(builders) > 0 {
			if err := r.checkDockerfile(service, builders); err != nil {
				return err
			}
		}
		if service.Build != nil || project.Services[c.Name].PullPolicy == types.PullPolicyAlways {
			continue
		}
		for _, builder := range builders[shortName(c.Image)] {
			if service.Build != nil && !proto.Equal(service.Build, builder.Build) {
				return unsupported("an `image` that several services build in different ways, in the service %s", c.Name)
			}
			c.Image, service.Build = "", builder.Build
		}
	}
	return nil
}

func (r *reading) checkDockerfile(service *api.ComposeService, builders map[string][]*api.ComposeService) error {
	text, err := r.file(service.Build.Dockerfile, true)
	for _, match := range imageInDockerfile.FindAllSubmatch(text, -1) {
		for _, builder := range builders[shortName(string(match[1]))] {
			if !proto.Equal(builder.Build, service.Build) && !hasStage(text, match[1]) {
				return unsupported("a Dockerfile that uses the image which the service %s builds, in the service %s", builder.Container.Name, service.Container.Name)
			}
		}
	}
	return err
}

var stageName = regexp.MustCompile(`(?im)^\s*FROM\s.*\sAS\s+(\S+)`)

func hasStage(dockerfile, name []byte) bool {
	return slices.ContainsFunc(stageName.FindAllSubmatch(dockerfile, -1), func(match [][]byte) bool { return bytes.EqualFold(match[1], name) })
}
