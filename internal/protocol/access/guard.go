package access

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/storage/catalog"
	"github.com/segue-db/segue/internal/transport/security"
)

// The failures, besides security.ErrUnauthenticated.
var (
	ErrDenied      = errors.New("permission denied")
	ErrInvalid     = errors.New("invalid parameter")
	ErrUnavailable = errors.New("the users and roles are unavailable")
	// ErrResendOvertaken refuses a call that cannot be told from the resend of a call that has had its effect.
	ErrResendOvertaken = errors.New("this call changed nothing, because it may be the resend of an equal call that " +
		"another change has followed; read the state, and repeat the call if it is still needed " +
		"(with a new idempotency key, if it has one)")
)

// Guard authenticates and authorizes the application calls of a proxy that has tokens. A nil Guard permits every call.
type Guard struct {
	registry
	// OnFailedLogin is called for each wrong credential. It may be replaced before the first call, and must not block.
	OnFailedLogin func()
	deliveries    deliveries
	policy        *security.Policy
	passwords     passwordChecker
	failures      failureLog
}

// NewGuard returns nil unless policy has tokens. The caller must call RunBackground.
func NewGuard(policy *security.Policy, store *catalog.Catalog) *Guard {
	if !policy.IsAuthenticationEnabled() {
		return nil
	}
	return &Guard{
		registry: registry{
			Logger: slog.Default(), store: store,
			loadSlot: semaphore.NewWeighted(1), repairWake: make(chan struct{}, 1),
			loadLimiter: rate.NewLimiter(maxLoadRate, maxLoadBurst),
		},
		deliveries: deliveries{callIDs: map[uint64]bool{}, wake: make(chan struct{}, 1)},
		policy:     policy, OnFailedLogin: func() {},
	}
}

// RunBackground keeps the proxy's copy of the record and the stored ones current. It returns when ctx ends.
func (g *Guard) RunBackground(ctx context.Context) {
	var group sync.WaitGroup
	group.Go(func() { g.runRepairs(ctx) })
	group.Go(func() { g.runNotices(ctx) })
	g.pollRules(ctx)
	group.Wait()
}

// caller is an authenticated call.
type caller struct {
	guard *Guard
	// userName is empty for a token, and isOperator tells its kind.
	userName   string
	isOperator bool
	privilege  Privilege
	// passwordDigest is the result of digestPassword for the user against which password was verified.
	password       string
	passwordDigest digest
}

type callerKey struct{}

func findCaller(ctx context.Context) *caller {
	c, _ := ctx.Value(callerKey{}).(*caller)
	return c
}

func (g *Guard) findUser(name string) *seguepb.User { return g.getRecord().GetUsers()[name] }

// peekCaller recognizes a token, or a password that was verified before. It does not block.
func (g *Guard) peekCaller(authorization string, privilege Privilege) (c caller, isKnown bool) {
	if err := g.policy.Authorize(authorization, security.AccessOperator); !errors.Is(err, security.ErrUnauthenticated) {
		return caller{guard: g, isOperator: err == nil, privilege: privilege}, true
	}
	name, password, _ := security.DecodeLogin(authorization)
	user := g.findUser(name)
	c = caller{
		guard: g, userName: name, privilege: privilege,
		password: password, passwordDigest: digestPassword(user, password),
	}
	return c, user != nil && g.passwords.isVerified(name, c.passwordDigest)
}

// PeekLogin reports whether a credential has the form of a user's, and whether Authorize would accept it without
// blocking. It does not block.
func (g *Guard) PeekLogin(authorization string) (isLogin, isVerified bool) {
	if _, _, isLogin = security.DecodeLogin(authorization); isLogin {
		_, isVerified = g.peekCaller(authorization, Login)
	}
	return isLogin, isVerified
}

// IsPermitted reports whether a call certainly has privilege on scope. It does not block.
func (g *Guard) IsPermitted(authorization string, privilege Privilege, scope Scope) bool {
	if g == nil {
		return true
	}
	c, isKnown := g.peekCaller(authorization, privilege)
	return isKnown && c.isPermitted(scope)
}

// Authorize returns the context of a call that has privilege on at least one collection. CheckDatabase and
// CheckScope then decide on the database that the call selects, and on each collection that it resolves.
func (g *Guard) Authorize(ctx context.Context, authorization string, privilege Privilege) (context.Context, error) {
	if g == nil {
		return ctx, nil
	}
	c, isKnown := g.peekCaller(authorization, privilege)
	if !isKnown {
		user, err := g.verifyLogin(ctx, authorization)
		if err != nil {
			return nil, err
		}
		c.passwordDigest = digestPassword(user, c.password)
	}
	// A user without grants may list the collections, and gets none.
	if privilege == AnyGrant {
		return context.WithValue(ctx, callerKey{}, &c), nil
	}
	return context.WithValue(ctx, callerKey{}, &c), c.checkScope(ctx, someScope)
}

func (c caller) isPermitted(scope Scope) bool {
	if c.userName == "" {
		return c.isOperator || !slices.Contains(userPrivileges, c.privilege)
	}
	return c.guard.rules.Load().isPermitted(c.userName, c.privilege, scope)
}

func (c caller) checkScope(ctx context.Context, scope Scope) error {
	// Another proxy may just have stored the grant.
	if c.isPermitted(scope) || c.userName != "" && c.guard.reloadRules(ctx) == nil && c.isPermitted(scope) {
		return nil
	}
	return c.newDeniedError(scope)
}

func (c caller) newDeniedError(scope Scope) error {
	lack, target := "lacks the privilege "+string(c.privilege), ""
	if c.privilege == AnyGrant {
		lack = "has no privilege"
	}
	if scope.Collection != SomeName {
		target = fmt.Sprintf(" on collection %q", scope.Collection)
	}
	if scope.Database != SomeName {
		target += fmt.Sprintf(" in database %.255q", catalog.FormatDatabaseName(scope.Database))
	}
	if c.userName == "" {
		return fmt.Errorf("%w: an application token %s; use an operator token", ErrDenied, lack)
	}
	return fmt.Errorf("%w: user %q %s%s", ErrDenied, c.userName, lack, target)
}

// CheckScope returns ErrDenied unless the call of ctx has its privilege on scope.
func CheckScope(ctx context.Context, scope Scope) error {
	if c := findCaller(ctx); c != nil {
		return c.checkScope(ctx, scope)
	}
	return nil
}

// CheckDatabase is Authorize within one database.
func CheckDatabase(ctx context.Context, database string) error {
	if c := findCaller(ctx); c != nil && c.privilege != AnyGrant {
		return c.checkScope(ctx, Scope{database, SomeName})
	}
	return nil
}

// FilterDatabases returns those of databases in which the caller of ctx has a grant, or all if it may list them.
func FilterDatabases(ctx context.Context, databases []string) []string {
	c := findCaller(ctx)
	if c == nil || c.withPrivilege("ListDatabases").checkScope(ctx, someScope) == nil {
		return databases
	}
	isHidden := func(database string) bool { return !c.withPrivilege(AnyGrant).isPermitted(Scope{database, SomeName}) }
	return slices.DeleteFunc(databases, isHidden)
}

func (c caller) withPrivilege(privilege Privilege) caller {
	c.privilege = privilege
	return c
}

// FilterRouting returns routing with only the collections on which the call of ctx has its privilege.
func FilterRouting(ctx context.Context, routing *seguepb.Routing) *seguepb.Routing {
	c := findCaller(ctx)
	// checkScope reloads the rules before it refuses.
	if c == nil || c.checkScope(ctx, wholeCluster) == nil {
		return routing
	}
	isHidden := func(collection *seguepb.CollectionRoute) bool { return !c.isPermitted(GetScope(collection)) }
	return &seguepb.Routing{Collections: slices.DeleteFunc(slices.Clone(routing.GetCollections()), isHidden)}
}
