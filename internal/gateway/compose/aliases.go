package compose

import (
	"bytes"

	"go.yaml.in/yaml/v4"
)

// maxAliases bounds those of one request. The library compares each use of an anchor with all the earlier ones.
const maxAliases = 2000

// checkAliases refuses those that the library would follow for seconds. Other errors are left to that.
func (r *reading) checkAliases(name string, text []byte) error {
	decoder := yaml.NewDecoder(bytes.NewReader(text))
	for document := new(yaml.Node); decoder.Decode(document) == nil; document = new(yaml.Node) {
		if err := r.checkAliasesIn(name, document, map[*yaml.Node]bool{}); err != nil {
			return err
		}
	}
	return nil
}

// checkAliasesIn finds every cycle, as an alias can only refer back.
func (r *reading) checkAliasesIn(name string, node *yaml.Node, ancestors map[*yaml.Node]bool) error {
	if node.Kind == yaml.AliasNode {
		r.aliases++
	}
	switch {
	case ancestors[node.Alias]:
		return invalid("%s: line %d: the anchor `%.200s` is used inside itself", name, node.Line, node.Value)
	case r.aliases > maxAliases:
		return invalid("%s: anchors are used over %d times", name, maxAliases)
	}
	ancestors[node] = true
	defer delete(ancestors, node)
	for _, child := range node.Content {
		if err := r.checkAliasesIn(name, child, ancestors); err != nil {
			return err
		}
	}
	return nil
}
