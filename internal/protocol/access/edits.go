package access

import (
	"context"
	"errors"
	"fmt"
	"regexp"
	"slices"

	"golang.org/x/crypto/bcrypt"

	"github.com/segue-db/segue/api/seguepb"
)

// Each change succeeds also if it is already in effect, because the SDKs repeat calls.

const minPasswordBytes, maxPasswordBytes = 6, 72

// passwordCost is lower in tests.
var passwordCost = bcrypt.DefaultCost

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

// newPassword is the password that a call sets.
type newPassword struct {
	text string
	hash []byte
	// matchesByHash saves the comparisons of a repeated swap.
	matchesByHash map[string]bool
}

func hashPassword(password string) (*newPassword, error) {
	if len(password) < minPasswordBytes || len(password) > maxPasswordBytes {
		return nil, newInvalidError("the password has %d bytes, expected %d to %d",
			len(password), minPasswordBytes, maxPasswordBytes)
	}
	hash, err := bcrypt.GenerateFromPassword([]byte(password), passwordCost)
	return &newPassword{text: password, hash: hash, matchesByHash: map[string]bool{}}, err
}

func (p *newPassword) matchesHash(hash []byte) bool {
	if _, isCompared := p.matchesByHash[string(hash)]; !isCompared {
		p.matchesByHash[string(hash)] = bcrypt.CompareHashAndPassword(hash, []byte(p.text)) == nil
	}
	return p.matchesByHash[string(hash)]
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
	hashed, err := hashPassword(password)
	if err != nil {
		return err
	}
	return changeRecord(ctx, hashed, func(record *seguepb.AccessRecord) error {
		if user := record.Users[name]; user == nil {
			record.Users[name] = &seguepb.User{PasswordHash: hashed.hash}
		} else if !hashed.matchesHash(user.GetPasswordHash()) {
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
func ChangePassword(ctx context.Context, name, oldPassword, password string) error {
	if err := CheckUser(ctx, name, "UpdateUser"); err != nil {
		return err
	}
	if c := findCaller(ctx); c != nil && (c.userName == "" || c.userName != name) {
		privileged := c.withPrivilege("UpdateUser")
		ctx = context.WithValue(ctx, callerKey{}, &privileged)
	} else if c != nil && oldPassword != c.password {
		return newInvalidError("the old password of user %q is wrong", name)
	}
	hashed, err := hashPassword(password)
	if err != nil {
		return err
	}
	return changeRecord(ctx, hashed, func(record *seguepb.AccessRecord) error {
		user, err := findStoredUser(record, name)
		if err == nil && !hashed.matchesHash(user.GetPasswordHash()) {
			user.PasswordHash = hashed.hash
		}
		return err
	})
}

// DropUser removes a user.
func DropUser(ctx context.Context, name string) error {
	return changeRecord(ctx, nil, func(record *seguepb.AccessRecord) error {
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
	return changeRecord(ctx, nil, func(record *seguepb.AccessRecord) error {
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
	return changeRecord(ctx, nil, func(record *seguepb.AccessRecord) error {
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
	return changeRecord(ctx, nil, func(record *seguepb.AccessRecord) error {
		user, userError := findStoredUser(record, userName)
		_, roleError := FindRole(record, roleName)
		if err := errors.Join(userError, roleError); err != nil {
			return err
		}
		if !isMember {
			user.Roles = slices.DeleteFunc(user.Roles, func(role string) bool { return role == roleName })
		} else if !slices.Contains(user.Roles, roleName) {
			user.Roles = append(user.Roles, roleName)
		}
		return nil
	})
}
