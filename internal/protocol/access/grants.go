package access

import (
	"context"
	"slices"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/storage/catalog"
)

// GrantTarget is the grant that a call names, with what its client may have meant instead.
type GrantTarget struct {
	*seguepb.Grant
	// AliasedScopes has the collections for which Collection is an alias.
	AliasedScopes []Scope
	// MayLackDatabase is set if the client may have omitted the database that its application has named.
	MayLackDatabase bool
	// MayBeWidened is set if releases before 0.7.0 have stored the call's grant on AllCollections.
	MayBeWidened bool
}

// SetGrant gives a privilege or a group to a role, or revokes that grant. A revocation fails if another grant of the
// role would keep the privilege in effect, unless it removes a grant.
func SetGrant(ctx context.Context, roleName string, target GrantTarget, isGranted bool) error {
	name, collection, scope := target.GetPrivilege(), target.GetCollection(), getGrantScope(target.Grant)
	switch {
	case roleName == AdminRole || roleName == ReadOnlyRole:
		return newInvalidError("role %q is built in", roleName)
	case len(listGrantedPrivileges(name, wholeCluster)) == 0:
		return newInvalidError("%.255q is no privilege or built-in privilege group", name)
	case len(listGrantedPrivileges(name, Scope{scope.Database, AllCollections})) == 0:
		return newInvalidError(
			"%s concerns the whole cluster, and can be granted only on the database %q",
			name,
			AllDatabases,
		)
	case len(listGrantedPrivileges(name, scope)) == 0:
		return newInvalidError("%s can be granted only on the collection %q", name, AllCollections)
	case collection != AllCollections && !namePattern.MatchString(collection):
		return checkName("collection", collection)
	}
	editGrants := target.removeGrant
	if isGranted {
		editGrants = target.addGrant
	}
	return changeRecord(ctx, nil, func(record *seguepb.AccessRecord) error {
		role, err := FindRole(record, roleName)
		if err != nil {
			return err
		}
		grants, err := editGrants(roleName, slices.Clone(role.GetGrants()))
		if err == nil && len(grants) != len(role.GetGrants()) {
			record.Roles[roleName] = &seguepb.Role{Grants: grants}
		}
		return err
	})
}

// matchesExceptDatabase treats the groups that give every privilege of a single collection as equal, because the older
// API stores its wildcard as GroupReadWrite.
func (t GrantTarget) matchesExceptDatabase(grant *seguepb.Grant) bool {
	isWildcard := func(name string) bool {
		return t.GetCollection() != AllCollections && (name == "*" || name == groupAll || name == GroupReadWrite)
	}
	return grant.GetCollection() == t.GetCollection() &&
		(grant.GetPrivilege() == t.GetPrivilege() || isWildcard(grant.GetPrivilege()) && isWildcard(t.GetPrivilege()))
}

func (t GrantTarget) addGrant(_ string, grants []*seguepb.Grant) ([]*seguepb.Grant, error) {
	if slices.ContainsFunc(grants, func(grant *seguepb.Grant) bool {
		return t.matchesExceptDatabase(grant) && grant.GetDatabase() == t.GetDatabase()
	}) {
		return grants, nil
	}
	if len(t.AliasedScopes) > 0 {
		return nil, newInvalidError("%q is an alias; grant the privilege on its collection %q in database %q",
			t.GetCollection(), t.AliasedScopes[0].Collection, catalog.FormatDatabaseName(t.AliasedScopes[0].Database))
	}
	return append(grants, t.Grant), nil
}

func (t GrantTarget) revokesGrant(grant *seguepb.Grant) bool {
	// Before generation 3, a grant on AllDatabases is stored as one on the default database.
	return t.matchesExceptDatabase(grant) &&
		(grant.GetDatabase() == t.GetDatabase() || grant.GetDatabase() == "" && t.GetDatabase() == AllDatabases)
}

func (t GrantTarget) removeGrant(roleName string, grants []*seguepb.Grant) ([]*seguepb.Grant, error) {
	widened := GrantTarget{
		Grant: &seguepb.Grant{Privilege: t.GetPrivilege(), Database: t.GetDatabase(), Collection: AllCollections},
	}
	if t.MayBeWidened && slices.ContainsFunc(grants, widened.revokesGrant) {
		return nil, newInvalidError("role %q has %s on the collection %q, as an earlier release has stored the grant "+
			"of this call; revoke that first, or use the object type Collection to keep it",
			roleName, t.GetPrivilege(), AllCollections)
	}
	earlierCount := len(grants)
	grants = slices.DeleteFunc(grants, t.revokesGrant)
	if len(grants) < earlierCount {
		return grants, nil
	}
	privileges := listGrantedPrivileges(t.GetPrivilege(), getGrantScope(t.Grant))
	for _, scope := range append([]Scope{getGrantScope(t.Grant)}, t.AliasedScopes...) {
		if index := findCoveringGrant(grants, privileges, scope); index >= 0 {
			return nil, newInvalidError("role %q has no such grant; revoke its grant of %s on %q in database %q",
				roleName, grants[index].GetPrivilege(), grants[index].GetCollection(),
				catalog.FormatDatabaseName(grants[index].GetDatabase()))
		}
	}
	if index := slices.IndexFunc(grants, t.matchesExceptDatabase); index >= 0 && t.MayLackDatabase {
		return nil, newInvalidError("role %q has this grant in database %q, and not in database %q; the Java SDK's "+
			"revokePrivilege does not send its dbName, so use revokePrivilegeV2", roleName,
			catalog.FormatDatabaseName(grants[index].GetDatabase()), catalog.FormatDatabaseName(t.GetDatabase()))
	}
	return grants, nil
}

func haveCommonName(left, right string) bool { return left == right || left == "*" || right == "*" }

// findCoveringGrant returns the index of a grant that gives one of privileges on a part of scope, or -1.
func findCoveringGrant(grants []*seguepb.Grant, privileges []Privilege, scope Scope) int {
	return slices.IndexFunc(grants, func(grant *seguepb.Grant) bool {
		isAmong := func(privilege Privilege) bool { return slices.Contains(privileges, privilege) }
		return haveCommonName(grant.GetDatabase(), scope.Database) &&
			haveCommonName(grant.GetCollection(), scope.Collection) &&
			slices.ContainsFunc(listGrantedPrivileges(grant.GetPrivilege(), getGrantScope(grant)), isAmong)
	})
}
