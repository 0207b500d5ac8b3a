package catalog

import (
	"regexp"
	"slices"
)

// CollectionNamePattern matches the names that every client can use. It matches no reserved name.
var CollectionNamePattern = regexp.MustCompile(`^[A-Za-z_][A-Za-z0-9_]{0,254}$`)

// ListAliases returns the sorted aliases of a collection, or all of them if collectionID is 0.
func ListAliases(targetIDs map[string]uint64, collectionID uint64) []string {
	var aliases []string
	for alias, targetID := range targetIDs {
		if collectionID == 0 || targetID == collectionID {
			aliases = append(aliases, alias)
		}
	}
	slices.Sort(aliases)
	return aliases
}
