package access

import (
	"context"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/dev/bubble"
	"github.com/segue-db/segue/internal/storage/catalog"
	"github.com/segue-db/segue/internal/storage/objstore"
	"github.com/segue-db/segue/internal/transport/precondition"
	"github.com/segue-db/segue/internal/transport/security"
)

func (f fixture) authorizeUser(guard *Guard, privilege Privilege) context.Context {
	ctx, err := guard.Authorize(f.t.Context(), security.EncodeToken(login), privilege)
	require.NoError(f.t, err)
	return ctx
}

func newCall(requestHash uint64) *Call {
	return &Call{Call: precondition.Call{ID: rand.Uint64() | 1, RequestHash: requestHash}}
}

func (f fixture) readRecord() *seguepb.AccessRecord {
	record, err := ReadRecord(f.ctx)
	require.NoError(f.t, err)
	return record
}

func TestRevokedAdministratorChangesNothingThroughAnOutdatedProxy(t *testing.T) {
	f := newFixture(t)
	require.NoError(t, CreateUser(f.ctx, "other", password))
	require.NoError(t, SetMembership(f.ctx, "shop", AdminRole, true))
	managing, loggedIn := f.authorizeUser(f.far, "ManageOwnership"), f.authorizeUser(f.far, Login)
	require.NoError(t, SetMembership(f.ctx, "shop", AdminRole, false))
	assert.ErrorIs(t, ChangePassword(loggedIn, "other", "", "second"), ErrDenied)
	assert.ErrorIs(t, SetMembership(managing, "shop", AdminRole, true), ErrDenied)
	assert.Equal(t, []string{"custom"}, f.readRecord().GetUsers()["shop"].GetRoles())
}

func TestReplacedPasswordChangesNothingThroughAnOutdatedProxy(t *testing.T) {
	f := newFixture(t)
	ctx := f.authorizeUser(f.far, Login)
	require.NoError(t, ChangePassword(f.ctx, "shop", "", "second"))
	assert.ErrorIs(t, ChangePassword(ctx, "shop", password, "attacker"), security.ErrUnauthenticated)
	require.NoError(t, DropUser(f.ctx, "shop"))
	require.NoError(t, CreateUser(f.ctx, "shop", "second"))
	assert.ErrorIs(t, ChangePassword(ctx, "shop", password, "attacker"), security.ErrUnauthenticated)
	assert.NoError(t, f.checkCall(f.near, "shop:second", Login, "items"))
}

func TestOwnPasswordChangeSucceedsOnceAfterALostResponseOfTheStore(t *testing.T) {
	f := newFixture(t)
	store := f.bucket.NewClient()
	guard, _ := f.startProxy(store)
	ctx := f.authorizeUser(guard, Login)
	store.SetInterceptor(func(_ context.Context, request objstore.Request, apply func() error) error {
		if err := apply(); err != nil || request.Method != "PUT" {
			return err
		}
		store.SetInterceptor(nil)
		require.NoError(t, ChangePassword(f.ctx, "shop", "", "third-password"))
		// This is the result of the PUT's repetition.
		return objstore.ErrPreconditionFailed
	})
	require.NoError(t, ChangePassword(ctx, "shop", password, "second"))
	assert.NoError(t, f.checkCall(guard, "shop:third-password", Login, "items"))
}

func TestResendUndoesNoLaterChange(t *testing.T) {
	type edit = func(context.Context) error
	setGrant := func(isGranted bool) edit {
		grant := &seguepb.Grant{Privilege: "Query", Collection: "items"}
		return func(ctx context.Context) error {
			return SetGrant(ctx, PublicRole, GrantTarget{Grant: grant}, isGranted)
		}
	}
	setRole := func(isMember bool) edit {
		return func(ctx context.Context) error { return SetMembership(ctx, "shop", AdminRole, isMember) }
	}
	setPassword := func(text string) edit {
		return func(ctx context.Context) error { return ChangePassword(ctx, "shop", "", text) }
	}
	createUser := func(ctx context.Context) error { return CreateUser(ctx, "guest", password) }
	dropUser := func(ctx context.Context) error { return DropUser(ctx, "guest") }
	createRole := func(ctx context.Context) error { return CreateRole(ctx, "guest") }
	dropRole := func(ctx context.Context) error { return DropRole(ctx, "guest", true) }
	// The first attempts of the removals change nothing.
	for name, edits := range map[string][2]edit{
		"grant": {setGrant(true), setGrant(false)}, "revocation": {setGrant(false), setGrant(true)},
		"membership": {setRole(true), setRole(false)}, "end of membership": {setRole(false), setRole(true)},
		"user": {createUser, dropUser}, "dropped user": {dropUser, createUser},
		"role": {createRole, dropRole}, "dropped role": {dropRole, createRole},
		"password": {setPassword("second"), setPassword("third-password")},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			bubble.RunTest(t, func(t *testing.T) {
				f, resent, later := createFixture(t), edits[0], edits[1]
				_, farContext := f.startProxy(f.bucket)
				require.NoError(t, resent(WithCall(f.ctx, newCall(1))))
				// Neither is refused while the effect is present. The requests of two passwords have equal hashes.
				resend := newCall(1)
				require.NoError(t, resent(WithCall(f.ctx, resend)))
				resend.ConfirmDelivery()
				laterHash := map[bool]uint64{true: 1, false: 2}[name == "password"]
				require.NoError(t, later(WithCall(f.ctx, newCall(laterHash))))

				expected, refused := f.readObject(catalog.AccessKey), newCall(1)
				require.ErrorIs(t, resent(WithCall(farContext, refused)), ErrResendOvertaken)
				assert.Equal(t, expected, f.readObject(catalog.AccessKey))
				repetition := newCall(1)
				repetition.AnsweredIDs = refused.EqualIDs
				assert.NoError(t, resent(WithCall(farContext, repetition)))
			})
		})
	}
}

func TestNewCallIsNotTakenForAResend(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		f := createFixture(t)
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		go f.near.RunBackground(ctx)
		_, farContext := f.startProxy(f.bucket)
		first := newCall(1)
		require.NoError(t, CreateRole(WithCall(f.ctx, first), "guest"))
		require.NoError(t, DropRole(f.ctx, "guest", true))
		time.AfterFunc(noticeTimeout/2, first.ConfirmDelivery)
		require.NoError(t, CreateRole(WithCall(farContext, newCall(1)), "guest"), "after the delivery notice")

		require.NoError(t, DropRole(f.ctx, "guest", true))
		marked := newCall(1)
		marked.IsFirstAttempt = true
		require.NoError(t, CreateRole(WithCall(f.ctx, marked), "guest"))

		require.NoError(t, DropRole(f.ctx, "guest", true))
		time.Sleep(callRetention + time.Second)
		require.NoError(t, CreateRole(WithCall(f.ctx, newCall(1)), "guest"))
		assert.Len(t, f.readRecord().GetRecentCalls(), 1)
	})
}

func TestFullRecordAcceptsARevocation(t *testing.T) {
	f := newFixture(t)
	_, err := catalog.New(f.bucket).UpdateAccess(f.ctx, nil, func(record *seguepb.AccessRecord) error {
		record.Roles[strings.Repeat("r", maxRecordBytes)] = &seguepb.Role{}
		for id := range uint64(maxRecentCallCount) {
			call := &seguepb.AccessCall{Id: 2 * id, CreatedUnixMs: time.Now().UnixMilli()}
			record.RecentCalls = append(record.RecentCalls, call)
		}
		return nil
	})
	require.NoError(t, err)
	require.ErrorContains(t, CreateRole(f.ctx, "other"), "the limit is")
	require.NoError(t, SetMembership(f.ctx, "shop", "custom", false))
	assert.Len(t, f.readRecord().GetRecentCalls(), maxRecentCallCount)
}

func TestRevocationInAllDatabasesAlsoRemovesTheGrantOfAnEarlierGeneration(t *testing.T) {
	f := newFixture(t)
	require.NoError(t, f.setGrant("Delete", AllCollections, true))
	grant := &seguepb.Grant{Privilege: "Delete", Collection: AllCollections, Database: AllDatabases}
	for _, isGranted := range []bool{true, false} {
		require.NoError(t, SetGrant(f.ctx, "custom", GrantTarget{Grant: grant}, isGranted))
	}
	assert.ErrorIs(t, f.checkCall(f.near, login, "Delete", "items"), ErrDenied)
	assert.NoError(t, SetGrant(f.ctx, "custom", GrantTarget{Grant: grant}, false))
}
