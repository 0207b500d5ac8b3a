package access

import (
	"maps"
	"slices"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/storage/catalog"
)

// Scope is what a grant covers, or a call uses. Database is empty for the default one, and Collection is an own name
// within it.
type Scope struct{ Database, Collection string }

// SomeName is the database or collection of a scope that is permitted if at least one is.
const SomeName = "(some)"

var (
	someScope    = Scope{SomeName, SomeName}
	wholeCluster = Scope{AllDatabases, AllCollections}
)

// GetScope returns the scope of a call on collection.
func GetScope(collection *seguepb.CollectionRoute) Scope {
	return Scope{collection.GetDatabase(), catalog.GetLocalName(collection)}
}

func getGrantScope(grant *seguepb.Grant) Scope {
	return Scope{grant.GetDatabase(), grant.GetCollection()}
}

var builtInRoles = map[string]*seguepb.Role{
	AdminRole: {Grants: []*seguepb.Grant{{Privilege: groupAll, Collection: AllCollections, Database: AllDatabases}}},
	ReadOnlyRole: {
		Grants: []*seguepb.Grant{{Privilege: groupReadOnly, Collection: AllCollections, Database: AllDatabases}},
	},
	PublicRole: {},
}

// ListRoles returns the built-in and the stored roles of record.
func ListRoles(record *seguepb.AccessRecord) map[string]*seguepb.Role {
	roles := maps.Clone(builtInRoles)
	maps.Copy(roles, record.GetRoles())
	return roles
}

type permission struct {
	privilege Privilege
	scope     Scope
}

// rules is an immutable record, with the permissions of each role.
type rules struct {
	record            *seguepb.AccessRecord
	permissionsByRole map[string]map[permission]bool
}

func newRules(record *seguepb.AccessRecord) *rules {
	r := &rules{record: record, permissionsByRole: map[string]map[permission]bool{}}
	for name, role := range ListRoles(record) {
		permissions := map[permission]bool{}
		for _, grant := range role.GetGrants() {
			scope := getGrantScope(grant)
			for _, privilege := range append(listGrantedPrivileges(grant.GetPrivilege(), scope), AnyGrant) {
				for _, implied := range []Scope{scope, {scope.Database, SomeName}, someScope} {
					permissions[permission{privilege, implied}] = true
				}
			}
		}
		r.permissionsByRole[name] = permissions
	}
	return r
}

// isPermitted reports whether a user exists and has privilege on scope.
func (r *rules) isPermitted(userName string, privilege Privilege, scope Scope) bool {
	user := r.record.GetUsers()[userName]
	hasPermission := func(role string) bool {
		permissions := r.permissionsByRole[role]
		return slices.ContainsFunc(
			[]Scope{scope, {scope.Database, AllCollections}, {AllDatabases, scope.Collection}, wholeCluster},
			func(granted Scope) bool { return permissions[permission{privilege, granted}] })
	}
	return user != nil &&
		(privilege == Login || slices.ContainsFunc(user.GetRoles(), hasPermission) || hasPermission(PublicRole))
}
