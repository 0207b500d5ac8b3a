package access

import (
	"context"
	"errors"
	"fmt"
	"regexp"
	"slices"

	"golang.org/x/crypto/bcrypt"
	"google.golang.org/protobuf/proto"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/storage/catalog"
	"github.com/segue-db/segue/internal/transport/security"
	"github.com/segue-db/segue/internal/transport/unary"
)

// Each change succeeds also if it is already in effect, because the SDKs repeat calls.

const (
	minPasswordBytes, maxPasswordBytes = 6, 72
	// maxRecordBytes holds about 10,000 users or grants. Every proxy reads the record once per pollInterval.
	maxRecordBytes = 1 << 20
)

var namePattern = regexp.MustCompile(`^[A-Za-z_][A-Za-z0-9_.@-]{0,254}$`)

func newInvalidError(message string, arguments ...any) error {
	return fmt.Errorf("%w: %s", ErrInvalid, fmt.Sprintf(message, arguments...))
}

func checkName(kind, name string) error {
	if !namePattern.MatchString(name) {
		return newInvalidError("the %s name is %.255q, expected a match of %s", kind, name, namePattern)
	}
	return nil
}

var errNoTokens = newInvalidError("users and roles need a cluster with tokens; this one accepts every call")

// ReadRecord returns the current users and roles, which the caller must not modify.
func ReadRecord(ctx context.Context) (*seguepb.AccessRecord, error) {
	c := findCaller(ctx)
	if c == nil {
		return nil, errNoTokens
	}
	if err := c.guard.reloadRules(ctx); err != nil {
		return nil, err
	}
	return c.guard.rules.Load().record, nil
}

// changeRecord stores the result of mutate, unless the client has abandoned the call before the record was read.
func changeRecord(ctx context.Context, mutate func(*seguepb.AccessRecord) error) error {
	c := findCaller(ctx)
	if c == nil {
		return errNoTokens
	}
	stored, err := c.guard.store.UpdateAccess(ctx, c.guard.getRecord(), func(record *seguepb.AccessRecord) error {
		if record.Users == nil {
			record.Users = map[string]*seguepb.User{}
		}
		if record.Roles == nil {
			record.Roles = map[string]*seguepb.Role{}
		}
		if err := mutate(record); err != nil {
			return err
		}
		if size := proto.Size(record); size > maxRecordBytes {
			return newInvalidError("the users and roles would take %d bytes, and the limit is %d", size, maxRecordBytes)
		}
		return unary.ConfirmCaller(ctx)
	})
	if errors.Is(err, ErrInvalid) {
		return err
	} else if err != nil {
		return fmt.Errorf("%w, and the change may be stored; repeat the call: %w", ErrUnavailable, err)
	}
	c.guard.adoptRecord(stored)
	return nil
}

func hashPassword(password string) ([]byte, error) {
	if len(password) < minPasswordBytes || len(password) > maxPasswordBytes {
		return nil, newInvalidError("the password has %d bytes, expected %d to %d",
			len(password), minPasswordBytes, maxPasswordBytes)
	}
	return bcrypt.GenerateFromPassword([]byte(password), bcrypt.DefaultCost)
}

func findStoredUser(record *seguepb.AccessRecord, name string) (*seguepb.User, error) {
	if user := record.GetUsers()[name]; user != nil {
		return user, nil
	}
	return nil, newInvalidError("user %.255q does not exist", name)
}

// FindRole returns a built-in or stored role of record.
func FindRole(record *seguepb.AccessRecord, name string) (*seguepb.Role, error) {
	if role := ListRoles(record)[name]; role != nil {
		return role, nil
	}
	return nil, newInvalidError("role %.255q does not exist", name)
}

// CreateUser fails if the user exists with another password.
func CreateUser(ctx context.Context, name, password string) error {
	if err := checkName("user", name); err != nil {
		return err
	}
	hash, err := hashPassword(password)
	if err != nil {
		return err
	}
	return changeRecord(ctx, func(record *seguepb.AccessRecord) error {
		if user := record.Users[name]; user == nil {
			record.Users[name] = &seguepb.User{PasswordHash: hash}
		} else if bcrypt.CompareHashAndPassword(user.GetPasswordHash(), []byte(password)) != nil {
			return newInvalidError("user %q already exists", name)
		}
		return nil
	})
}

// CheckUser returns ErrDenied unless the call of ctx is from the named user, or has privilege.
func CheckUser(ctx context.Context, name string, privilege Privilege) error {
	c := findCaller(ctx)
	if c == nil || c.userName != "" && c.userName == name {
		return nil
	}
	return c.withPrivilege(privilege).checkScope(ctx, someScope)
}

// ChangePassword needs oldPassword from the user itself, and the privilege UpdateUser from anyone else.
func ChangePassword(ctx context.Context, name, oldPassword, newPassword string) error {
	if err := CheckUser(ctx, name, "UpdateUser"); err != nil {
		return err
	}
	if c := findCaller(ctx); c != nil && c.userName == name {
		err := c.guard.verifyPassword(ctx, name, c.guard.findUser(name), oldPassword)
		if errors.Is(err, security.ErrUnauthenticated) {
			return newInvalidError("the old password of user %q is wrong", name)
		} else if err != nil {
			return err
		}
	}
	hash, err := hashPassword(newPassword)
	if err != nil {
		return err
	}
	return changeRecord(ctx, func(record *seguepb.AccessRecord) error {
		user, err := findStoredUser(record, name)
		if err == nil {
			user.PasswordHash = hash
		}
		return err
	})
}

// DropUser removes a user.
func DropUser(ctx context.Context, name string) error {
	return changeRecord(ctx, func(record *seguepb.AccessRecord) error {
		delete(record.Users, name)
		return nil
	})
}

// CreateRole adds a role without grants.
func CreateRole(ctx context.Context, name string) error {
	if err := checkName("role", name); err != nil {
		return err
	}
	if builtInRoles[name] != nil {
		return newInvalidError("role %q is built in", name)
	}
	return changeRecord(ctx, func(record *seguepb.AccessRecord) error {
		if record.Roles[name] == nil {
			record.Roles[name] = &seguepb.Role{}
		}
		return nil
	})
}

// DropRole also takes the role from its users. Without isForced, the role must have no grant.
func DropRole(ctx context.Context, name string, isForced bool) error {
	if builtInRoles[name] != nil {
		return newInvalidError("role %q is built in", name)
	}
	return changeRecord(ctx, func(record *seguepb.AccessRecord) error {
		if count := len(record.Roles[name].GetGrants()); count > 0 && !isForced {
			return newInvalidError("role %q has %d grants; revoke them, or force the drop", name, count)
		}
		delete(record.Roles, name)
		for _, user := range record.Users {
			user.Roles = slices.DeleteFunc(user.Roles, func(role string) bool { return role == name })
		}
		return nil
	})
}

// SetMembership gives a role to a user, or takes it.
func SetMembership(ctx context.Context, userName, roleName string, isMember bool) error {
	return changeRecord(ctx, func(record *seguepb.AccessRecord) error {
		user, userError := findStoredUser(record, userName)
		_, roleError := FindRole(record, roleName)
		if err := errors.Join(userError, roleError); err != nil {
			return err
		}
		if user.Roles = slices.DeleteFunc(user.Roles, func(role string) bool { return role == roleName }); isMember {
			user.Roles = append(user.Roles, roleName)
		}
		return nil
	})
}

// SetGrant gives a privilege or a group to a role, or revokes that grant. A revocation fails if another grant of the
// role would keep the privilege in effect, unless it removes a grant.
func SetGrant(ctx context.Context, roleName string, grant *seguepb.Grant, isGranted bool) error {
	name, collection, scope := grant.GetPrivilege(), grant.GetCollection(), getGrantScope(grant)
	privileges := listGrantedPrivileges(name, scope)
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
	case len(privileges) == 0:
		return newInvalidError("%s can be granted only on the collection %q", name, AllCollections)
	case collection != AllCollections && !namePattern.MatchString(collection):
		return checkName("collection", collection)
	}
	return changeRecord(ctx, func(record *seguepb.AccessRecord) error {
		role, err := FindRole(record, roleName)
		if err != nil {
			return err
		}
		grants := removeGrant(role.GetGrants(), grant)
		if !isGranted && scope.Database == AllDatabases && len(grants) == len(role.GetGrants()) {
			// Before generation 3, a grant on AllDatabases is stored as one on the default database.
			grants = removeGrant(grants, &seguepb.Grant{Privilege: name, Collection: collection})
		}
		if isGranted {
			grants = append(grants, grant)
		} else if index := findCoveringGrant(grants, privileges, scope); index >= 0 &&
			len(grants) == len(role.GetGrants()) {
			return newInvalidError("role %q has no such grant; revoke its grant of %s on %q in database %q",
				roleName, grants[index].GetPrivilege(), grants[index].GetCollection(),
				catalog.FormatDatabaseName(grants[index].GetDatabase()))
		}
		record.Roles[roleName] = &seguepb.Role{Grants: grants}
		return nil
	})
}

func removeGrant(grants []*seguepb.Grant, removed *seguepb.Grant) []*seguepb.Grant {
	return slices.DeleteFunc(
		slices.Clone(grants),
		func(grant *seguepb.Grant) bool { return proto.Equal(grant, removed) },
	)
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
