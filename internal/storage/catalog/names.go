package catalog

import (
	"maps"
	"regexp"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/segue-db/segue/api/seguepb"
)

// CollectionNamePattern matches the names that every client can use, qualified or not. It matches no reserved name.
var CollectionNamePattern = regexp.MustCompile(`^(\w+\.)?[A-Za-z_][A-Za-z0-9_]{0,254}$`)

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

// CheckNameIsFree fails if name is an alias, or names a collection other than collectionID, or if its database
// does not accept the collection.
func CheckNameIsFree(directory *seguepb.Directory, name string, collectionID uint64) error {
	id, isListed := directory.GetCollections()[name]
	if isListed && id != collectionID {
		return status.Errorf(codes.AlreadyExists, "collection %q already exists", name)
	}
	if _, found := directory.GetAliases()[name]; found {
		return status.Errorf(codes.AlreadyExists, "%q is already an alias", name)
	}
	if isListed {
		return nil
	}
	return checkDatabaseAccepts(directory, name, collectionID)
}

// SetCollectionName makes name the only name of a collection.
func SetCollectionName(directory *seguepb.Directory, collectionID uint64, name string) error {
	if err := CheckNameIsFree(directory, name, collectionID); err != nil {
		return err
	}
	if directory.Collections == nil {
		directory.Collections = map[string]uint64{}
	}
	maps.DeleteFunc(directory.Collections, func(_ string, id uint64) bool { return id == collectionID })
	directory.Collections[name] = collectionID
	return nil
}
