package compose

import (
	"bytes"

	"go.yaml.in/yaml/v4"
)

// checkAnchors refuses an alias inside its own anchor, which the library would follow for seconds. Other errors are left to that.
func checkAnchors(name string, text []byte) error {
	for decoder := yaml.NewDecoder(bytes.NewReader(text)); ; {
		var document yaml.Node
		if decoder.Decode(&document) != nil {
			return nil //nolint:nilerr // the library reports it
		}
		if alias := aliasOf(map[*yaml.Node]bool{}, &document); alias != nil {
			return invalid("%s: line %d: the anchor `%.200s` is used inside itself", name, alias.Line, alias.Value)
		}
	}
}

// aliasOf returns an alias, in node, of one of its own ancestors. An alias can only look back, so every cycle has one.
func aliasOf(ancestors map[*yaml.Node]bool, node *yaml.Node) *yaml.Node {
	if ancestors[node.Alias] {
		return node
	}
	ancestors[node] = true
	defer delete(ancestors, node)
	for _, child := range node.Content {
		if alias := aliasOf(ancestors, child); alias != nil {
			return alias
		}
	}
	return nil
}
