package access

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/storage/catalog"
	"github.com/segue-db/segue/internal/storage/objstore"
	"github.com/segue-db/segue/internal/transport/security"
)

const shadowKey = catalog.ShadowsPrefix + catalog.AccessKey

// corruptingStore flips a bit in its next corruptCount responses, or only in those for key if that is set.
type corruptingStore struct {
	objstore.Store
	key          string
	corruptCount atomic.Int64
}

func (s *corruptingStore) Get(ctx context.Context, key string) ([]byte, string, error) {
	data, etag, err := s.Store.Get(ctx, key)
	if err == nil && (s.key == "" || s.key == key) && s.corruptCount.Add(-1) >= 0 {
		data[len(data)-9] ^= 1
	}
	return data, etag, err
}

// startProxy returns a guard that has loaded nothing, and the context of an operator's call on it.
func (f fixture) startProxy(store objstore.Store) (*Guard, context.Context) {
	guard := NewGuard(f.near.policy, catalog.New(store))
	ctx, err := guard.Authorize(f.t.Context(), security.EncodeToken(operatorToken), "ManageOwnership")
	require.NoError(f.t, err)
	return guard, ctx
}

func (f fixture) readObject(key string) []byte {
	data, _, err := f.bucket.Get(f.ctx, key)
	require.NoError(f.t, err)
	return data
}

// replaceObject only deletes the object if data is nil.
func (f fixture) replaceObject(key string, data []byte) {
	require.NoError(f.t, f.bucket.Delete(f.ctx, key))
	if data != nil {
		_, err := f.bucket.Put(f.ctx, key, data, objstore.PutOptions{})
		require.NoError(f.t, err)
	}
}

func (f fixture) checkLoginOnNewProxy(credential string) error {
	guard, _ := f.startProxy(f.bucket)
	return f.checkCall(guard, credential, Login, "items")
}

func TestCorruptResponsesEraseNoUser(t *testing.T) {
	f := newFixture(t)
	for _, hasShadow := range []bool{true, false} {
		for _, key := range []string{"", catalog.AccessKey} {
			for _, corruptCount := range []int64{1, 2, 3, 100} {
				if !hasShadow {
					f.replaceObject(shadowKey, nil)
				}
				store := &corruptingStore{Store: f.bucket, key: key}
				store.corruptCount.Store(corruptCount)
				_, ctx := f.startProxy(store)
				if err := CreateRole(ctx, "other"); corruptCount == 1 || err == nil {
					require.NoError(t, err)
				} else {
					require.ErrorIs(t, err, ErrUnavailable)
				}
				record, err := ReadRecord(f.ctx)
				require.NoError(t, err)
				require.Contains(t, record.GetUsers(), "shop")
				damage, err := catalog.New(f.bucket).CheckAccess(f.ctx)
				require.NoError(t, err)
				require.Nil(t, damage)
			}
		}
	}
	assert.NoError(t, f.checkLoginOnNewProxy(login))
}

func TestDamagedRecordIsRestoredFromItsShadow(t *testing.T) {
	f := newFixture(t)
	require.NoError(t, CreateUser(f.ctx, "former", password))
	outdated := f.readObject(catalog.AccessKey)
	require.NoError(t, DropUser(f.ctx, "former"))
	current := f.readObject(catalog.AccessKey)
	for _, replacement := range [][]byte{outdated, []byte("damaged"), nil} {
		f.replaceObject(catalog.AccessKey, replacement)
		damage, err := catalog.New(f.bucket).CheckAccess(f.ctx)
		require.NoError(t, err)
		require.NotNil(t, damage)

		guard, _ := f.startProxy(f.bucket)
		assert.ErrorIs(t, f.checkCall(guard, "former:"+password, Login, "items"), security.ErrUnauthenticated)
		assert.NoError(t, f.checkCall(guard, login, Login, "items"))
		assert.Len(t, guard.repairWake, 1)
		guard.repairRecord(f.ctx)
		assert.Equal(t, current, f.readObject(catalog.AccessKey))
	}
	copies, err := f.bucket.List(f.ctx, "quarantine/", "", 0)
	require.NoError(t, err)
	assert.Len(t, copies, 2)

	f.replaceObject(catalog.AccessKey, outdated)
	_, ctx := f.startProxy(f.bucket)
	require.NoError(t, CreateRole(ctx, "other"))
	assert.ErrorIs(t, f.checkLoginOnNewProxy("former:"+password), security.ErrUnauthenticated)
}

func TestProxyRestoresARecordThatWasRolledBackWithItsShadow(t *testing.T) {
	f := newFixture(t)
	outdated := f.readObject(catalog.AccessKey)
	require.NoError(t, DropUser(f.ctx, "shop"))
	f.replaceObject(catalog.AccessKey, outdated)
	f.replaceObject(shadowKey, outdated)
	assert.ErrorIs(t, f.checkCall(f.near, login, Login, "items"), security.ErrUnauthenticated)
	f.near.repairRecord(f.ctx)
	assert.ErrorIs(t, f.checkLoginOnNewProxy(login), security.ErrUnauthenticated)
	assert.Equal(t, f.readObject(catalog.AccessKey), f.readObject(shadowKey))
}

func TestShadowFromBeforeALossReplacesNoRecreatedRecord(t *testing.T) {
	f, recreating := newFixture(t), createFixture(t)
	require.NoError(t, CreateUser(f.ctx, "former", password))
	recreated := recreating.readObject(catalog.AccessKey)
	f.replaceObject(catalog.AccessKey, recreated)
	guard, ctx := f.startProxy(f.bucket)
	require.ErrorContains(t, f.checkCall(guard, "former:"+password, Login, "items"), "delete that object")
	require.ErrorIs(t, CreateRole(ctx, "other"), ErrUnavailable)
	guard.repairRecord(f.ctx)
	require.Equal(t, recreated, f.readObject(catalog.AccessKey))
	damage, err := catalog.New(f.bucket).CheckAccess(f.ctx)
	require.NoError(t, err)
	require.Contains(t, damage.Problem, shadowKey)

	f.replaceObject(shadowKey, nil)
	assert.NoError(t, f.checkCall(guard, login, Login, "items"))
	assert.ErrorIs(t, f.checkCall(guard, "former:"+password, Login, "items"), security.ErrUnauthenticated)
}

func TestRecordOfAnEarlierReleaseGetsAShadow(t *testing.T) {
	f := newFixture(t)
	f.replaceObject(shadowKey, nil)
	require.NoError(t, f.far.reloadRules(f.ctx))
	f.far.repairRecord(f.ctx)
	assert.Equal(t, f.readObject(catalog.AccessKey), f.readObject(shadowKey))
}

func TestCorruptRecordWithoutACopyAdmitsOnlyTokens(t *testing.T) {
	f := newFixture(t)
	f.replaceObject(catalog.AccessKey, []byte("damaged"))
	f.replaceObject(shadowKey, []byte("damaged"))
	guard, ctx := f.startProxy(f.bucket)
	assert.ErrorIs(t, f.checkCall(guard, login, Login, "items"), ErrUnavailable)
	assert.NoError(t, f.checkCall(guard, applicationToken, "Search", "items"))
	require.ErrorContains(t, CreateUser(ctx, "shop", password), "delete it and create the users again")
	f.replaceObject(catalog.AccessKey, nil)
	assert.ErrorIs(t, f.checkCall(guard, login, Login, "items"), security.ErrUnauthenticated)
	require.NoError(t, CreateUser(ctx, "shop", password))
	assert.NoError(t, f.checkLoginOnNewProxy(login))
}
