package catalog

import (
	"cmp"
	"maps"
	"slices"
	"strconv"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/segue-db/segue/api/seguepb"
)

// A database is a prefix of names: the directory lists the collection or alias "items" of the database "shop" as
// "shop.items". The default database has no entry and no prefix, and is "" in arguments and results.

const (
	// DefaultDatabase is the name of the default database for clients.
	DefaultDatabase = "default"
	// DefaultDatabaseID precedes the IDs of the other databases.
	DefaultDatabaseID = 1
	// DatabaseGeneration is the first generation with other databases.
	DatabaseGeneration = 3
	// MaxCollectionsProperty is the property of a database that limits its collection count.
	MaxCollectionsProperty = "database.max.collections"
)

// FormatDatabaseName returns the name of database for clients.
func FormatDatabaseName(database string) string { return cmp.Or(database, DefaultDatabase) }

// ParseDatabaseName reverses FormatDatabaseName.
func ParseDatabaseName(name string) string {
	if name == DefaultDatabase {
		return ""
	}
	return name
}

// QualifyName returns the directory's form of a name within database. It leaves an empty name empty.
func QualifyName(database, name string) string {
	if database == "" || name == "" {
		return name
	}
	return database + "." + name
}

// UnqualifyName reverses QualifyName.
func UnqualifyName(database, name string) string {
	if database == "" {
		return name
	}
	return strings.TrimPrefix(name, database+".")
}

// GetLocalName returns the name of collection within its database.
func GetLocalName(collection *seguepb.CollectionRoute) string {
	return UnqualifyName(collection.GetDatabase(), collection.GetName())
}

// FindDatabase returns the database of a name in the directory. An operator of an earlier release could give a name
// with a period to a collection of the default database.
func FindDatabase(databases map[string]*seguepb.Database, name string) string {
	if prefix, _, isQualified := strings.Cut(name, "."); isQualified && databases[prefix] != nil {
		return prefix
	}
	return ""
}

// ListDatabaseNames returns the sorted keys of targetIDs that have the prefix of database, which is not the default.
func ListDatabaseNames(targetIDs map[string]uint64, database string) []string {
	isOutside := func(name string) bool { return !strings.HasPrefix(name, database+".") }
	names := slices.DeleteFunc(slices.Collect(maps.Keys(targetIDs)), isOutside)
	slices.Sort(names)
	return names
}

// NewMissingDatabaseError returns the error of a change that needs database.
func NewMissingDatabaseError(database string) error {
	return status.Errorf(codes.FailedPrecondition, "database %q does not exist", database)
}

// checkDatabaseAccepts fails unless the database of name can hold the collection under that name, which it lacks.
func checkDatabaseAccepts(directory *seguepb.Directory, name string, collectionID uint64) error {
	if IsReservedName(name) {
		return nil
	}
	database := FindDatabase(directory.GetDatabases(), name)
	if prefix, localName, isQualified := strings.Cut(name, "."); isQualified && prefix == DefaultDatabase {
		return status.Errorf(codes.InvalidArgument, "a name in the default database has no prefix; use %q", localName)
	} else if isQualified && database == "" {
		return NewMissingDatabaseError(prefix)
	}
	for alias, targetID := range directory.GetAliases() {
		if targetID == collectionID && FindDatabase(directory.GetDatabases(), alias) != database {
			return status.Errorf(codes.FailedPrecondition,
				"a collection with an alias cannot move to another database; drop the alias %q first", alias)
		}
	}
	maxCount, err := strconv.Atoi(directory.GetDatabases()[database].GetProperties()[MaxCollectionsProperty])
	if err != nil {
		return nil //nolint:nilerr // The database has no limit.
	}
	names := ListDatabaseNames(directory.GetCollections(), database)
	isListed := func(listed string) bool { return directory.GetCollections()[listed] == collectionID }
	if len(names) >= maxCount && !slices.ContainsFunc(names, isListed) {
		return status.Errorf(codes.FailedPrecondition, "database %q has %d collections, and its %s is %d",
			database, len(names), MaxCollectionsProperty, maxCount)
	}
	return nil
}
