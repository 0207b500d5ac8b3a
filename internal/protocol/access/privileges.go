// Package access has the users and roles of the public port, and decides which calls a credential may make.
// docs/operations/users.md describes them, and journal/protocol/users-and-roles.md the design.
package access

import (
	"slices"
	"strings"

	"github.com/milvus-io/milvus-proto/go-api/v2/commonpb"
)

// Privilege is the Milvus name of a privilege, or one of the constants below.
type Privilege string

const (
	// Login is what every valid credential has.
	Login Privilege = "(login)"
	// AnyGrant is what every grant on a collection includes, since an SDK describes a collection before it uses it.
	AnyGrant Privilege = "(any)"
)

// AllCollections is the collection of a grant that covers every collection and the catalog of its database.
const AllCollections = "*"

// AllDatabases is the database of a grant that covers every database.
const AllDatabases = "*"

// The built-in roles. Every user has PublicRole, which is the only one whose grants can change.
const (
	AdminRole    = "admin"
	ReadOnlyRole = "read_only"
	PublicRole   = "public"
)

// The groups that the code names.
const (
	groupAll = "All"
	// GroupReadWrite has the privileges that can be granted on a single collection.
	GroupReadWrite = "CollectionReadWrite"
	groupReadOnly  = "CollectionReadOnly"
)

// userPrivileges are those that an application token lacks.
var userPrivileges = splitPrivileges(
	"SelectOwnership SelectUser CreateOwnership DropOwnership ManageOwnership UpdateUser",
)

// clusterPrivileges concern no database. Only a grant on the default database or on AllDatabases gives one.
var clusterPrivileges = slices.Concat(
	userPrivileges, splitPrivileges("CreateDatabase DropDatabase ListDatabases FlushAll"))

// groups has the built-in privilege groups of Milvus, by name and by abbreviation.
var groups = listGroups()

func splitPrivileges(names string) (privileges []Privilege) {
	for name := range strings.FieldsSeq(names) {
		privileges = append(privileges, Privilege(name))
	}
	return privileges
}

func listGroups() map[string][]Privilege {
	result := map[string][]Privilege{}
	// Each group of a level includes the one before it.
	for _, level := range []struct{ name, abbreviation, readOnly, readWrite, admin string }{
		{
			"Collection", "COLL",
			`Query Search IndexDetail GetFlushState GetLoadState GetLoadingProgress HasPartition ShowPartitions ListAliases
			DescribeCollection DescribeAlias GetStatistics`,
			`CreateIndex DropIndex CreatePartition DropPartition Load Release Insert Delete Upsert Import Flush Compaction
			LoadBalance`,
			"CreateAlias DropAlias",
		},
		{"Database", "DB", "ShowCollections DescribeDatabase", "AlterDatabase", "CreateCollection DropCollection"},
		{
			"Cluster", "Cluster", "ListDatabases SelectOwnership SelectUser", "FlushAll",
			"RenameCollection CreateOwnership DropOwnership ManageOwnership UpdateUser CreateDatabase DropDatabase",
		},
	} {
		var included []Privilege
		for _, group := range [][3]string{
			{"ReadOnly", "_RO", level.readOnly}, {"ReadWrite", "_RW", level.readWrite}, {"Admin", "_ADMIN", level.admin},
		} {
			included = slices.Concat(included, splitPrivileges(group[2]))
			result[level.name+group[0]], result[level.abbreviation+group[1]] = included, included
		}
		result[groupAll] = slices.Concat(result[groupAll], included)
	}
	result["*"], result["DB_Admin"], result["Cluster_Admin"] = result[groupAll], result["DB_ADMIN"], result["Cluster_ADMIN"]
	return result
}

// listGrantedPrivileges returns the privileges that a grant of a privilege or group gives on scope. It is empty for
// an unknown name, and for one that needs a wider scope.
func listGrantedPrivileges(name string, scope Scope) []Privilege {
	privileges := slices.Clone(groups[name])
	if _, isKnown := commonpb.ObjectPrivilege_value["Privilege"+name]; isKnown && privileges == nil {
		privileges = []Privilege{Privilege(name)}
	}
	return slices.DeleteFunc(privileges, func(privilege Privilege) bool {
		return scope.Collection != AllCollections && !slices.Contains(groups[GroupReadWrite], privilege) ||
			scope.Database != "" && scope.Database != AllDatabases && slices.Contains(clusterPrivileges, privilege)
	})
}

// NeedsAllCollections reports whether a privilege or a group has a part that no single collection can have.
func NeedsAllCollections(name string) bool {
	return len(listGrantedPrivileges(name, someScope)) < len(listGrantedPrivileges(name, wholeCluster))
}
