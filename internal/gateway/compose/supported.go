package compose

import (
	"maps"
	"slices"
	"strings"
)

// A rule returns the paths of what it does not support in a value, each with a dot before it. The path of the value itself is empty.
type rule func(value any) []string

func anything(any) []string { return nil }

// oneOf supports these values.
func oneOf(values ...any) rule {
	return func(value any) []string {
		if slices.Contains(values, value) {
			return nil
		}
		return []string{""}
	}
}

// fields supports a mapping with these keys. Extensions, and keys that are set to nothing, are passed over.
func fields(plain string, special map[string]rule) rule {
	return func(value any) (refused []string) {
		mapping, _ := value.(map[string]any)
		for _, key := range slices.Sorted(maps.Keys(mapping)) {
			check, known := special[key]
			if !known {
				check = oneOf()
			}
			if strings.HasPrefix(key, "x-") || isUnset(mapping[key]) || slices.Contains(strings.Fields(plain), key) {
				check = anything
			}
			for _, rest := range check(mapping[key]) {
				refused = append(refused, "."+key+rest)
			}
		}
		return refused
	}
}

// each supports a list or a mapping whose values all pass.
func each(check rule) rule {
	return func(value any) (refused []string) {
		items, _ := value.([]any)
		if mapping, ok := value.(map[string]any); ok {
			items = slices.Collect(maps.Values(mapping))
		}
		for _, item := range items {
			refused = append(refused, check(item)...)
		}
		slices.Sort(refused)
		return slices.Compact(refused)
	}
}

func isUnset(value any) bool {
	switch value := value.(type) {
	case []any:
		return len(value) == 0
	case map[string]any:
		return len(value) == 0
	}
	return value == nil || value == false || value == ""
}

// harmless settings change nothing that a program in the container can see, or that a sandbox does not have anyway.
const harmless = "expose init labels mem_reservation ports pull_policy stop_grace_period "

var (
	serviceRule = fields(harmless+"image command entrypoint environment user working_dir tty stdin_open restart cpus mem_limit "+
		"shm_size extra_hosts hostname container_name network_mode profiles", map[string]rule{
		"build":       fields("context dockerfile args target", nil),
		"depends_on":  each(fields("condition required restart", nil)),
		"deploy":      fields("", map[string]rule{"resources": fields("", map[string]rule{"limits": fields("cpus memory", map[string]rule{"pids": oneOf(-1, "-1")})})}),
		"env_file":    each(fields("path required", nil)),
		"healthcheck": fields("test disable interval retries start_interval start_period timeout", nil),
		"networks":    each(fields("aliases", nil)),
		"platform":    oneOf("linux/amd64"),
		"runtime":     oneOf("runc"),
		"volumes":     each(namedVolume),
	})
	topRule = fields("name services", map[string]rule{
		"networks": each(fields("internal labels name", map[string]rule{"driver": oneOf("bridge")})),
		"volumes":  each(fields("labels", map[string]rule{"driver": oneOf("local")})),
	})
)

func namedVolume(value any) []string {
	if mount, _ := value.(map[string]any); mount["type"] != "volume" {
		return []string{""}
	}
	return fields("type source target read_only", map[string]rule{"volume": fields("nocopy", nil)})(value)
}

// checkSupported refuses all that convert would pass over.
func checkSupported(model map[string]any) error {
	services, _ := model["services"].(map[string]any)
	var found []string
	note := func(paths []string, where string) {
		for i, path := range paths {
			paths[i] = "`" + path[1:] + "`"
			if path == ".volumes" {
				paths[i] += " other than named ones"
			}
		}
		if len(paths) > 0 {
			found = append(found, strings.Join(paths, ", ")+" in "+where)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(services)) {
		note(serviceRule(services[name]), "the service "+name)
	}
	note(topRule(model), "the compose file")
	if len(found) > 0 {
		return unsupported("%.2000s", strings.Join(found, "; "))
	}
	return nil
}
