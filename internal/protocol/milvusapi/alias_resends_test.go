package milvusapi

import (
	"cmp"
	"context"
	"encoding/binary"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"github.com/milvus-io/milvus-proto/go-api/v2/schemapb"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/segue-db/segue/internal/format/chunk"
	"github.com/segue-db/segue/internal/storage/catalog"
)

// movedAliasBackend has the collection "former", and an alias that has had it.
type movedAliasBackend struct {
	*memoryBackend
	byName   map[string]*Collection
	isLogged map[chunk.RequestID]bool
}

func (b *movedAliasBackend) FindCachedCollection(_ context.Context, name string) (*Collection, error) {
	return b.byName[name], nil
}

func (b *movedAliasBackend) ListFormerTargets(_ context.Context, collection *Collection) ([]*Collection, error) {
	if collection.GetCollection().GetId() == b.byName["former"].GetCollection().GetId() {
		return nil, nil
	}
	return []*Collection{b.byName["former"]}, nil
}

func (b *movedAliasBackend) Write(_ context.Context, request *WriteRequest) (WriteResult, error) {
	if request.ResendID != (chunk.RequestID{}) {
		b.isLogged[request.ResendID] = true
	}
	return WriteResult{}, nil
}

func (b *movedAliasBackend) FindWrite(_ context.Context, request *WriteRequest, _ string) (WriteResult, error) {
	for id := range b.isLogged {
		if slices.Contains(request.ExcludedContentHashes, binary.LittleEndian.Uint64(id[:])) {
			return WriteResult{}, ErrEqualWrite
		}
	}
	if !b.isLogged[request.ResendID] {
		return WriteResult{}, ErrWriteNotFound
	}
	return WriteResult{}, nil
}

func TestErrorOfAResendOmitsTheReservedNameOfADroppedTarget(t *testing.T) {
	_, memory := newTestServer(t, makeSchema())
	former, current := proto.CloneOf(memory.collection), proto.CloneOf(memory.collection)
	former.Name, former.Collection.Id = catalog.FormatReservedName(49, ""), 49
	backend := &movedAliasBackend{
		memory,
		map[string]*Collection{"former": former, "live": former},
		map[chunk.RequestID]bool{},
	}
	ctx, request := addHeaders(
		t,
		"idempotency-key=a",
	), &milvuspb.DeleteRequest{
		CollectionName: "live",
		Expr:           "id in [1]",
	}
	_, err := NewServer(backend).Delete(ctx, request)
	require.NoError(t, err)
	backend.byName["live"] = current
	_, err = NewServer(backend).Delete(ctx, request)
	require.ErrorContains(t, err, "was applied to the dropped collection with ID 49, which had the name")
}

// Proxies of d58eb88 derive Node's ID without the alias.
func TestResendIDOfNodeDoesNotDependOnTheAlias(t *testing.T) {
	_, memory := newTestServer(t, makeSchema())
	target, err := memory.FindCachedCollection(t.Context(), testCollectionName)
	require.NoError(t, err)
	aliased := proto.CloneOf(target)
	aliased.Alias = "live"
	byName := map[string]*Collection{"former": target, "live": aliased}
	backend := &movedAliasBackend{memory, byName, map[chunk.RequestID]bool{}}
	for name := range byName {
		request := &milvuspb.DeleteRequest{CollectionName: name, Expr: "id in [1]"}
		_, err := NewServer(backend).Delete(addHeaders(t, nodeHeaders+"1"), request)
		require.NoError(t, err)
	}
	require.Len(t, backend.isLogged, 1)
}

// repeatDeleteAfterRename returns the number of writes after a delete, a move of its name, and its resend.
func repeatDeleteAfterRename(t *testing.T, headers string) int {
	_, memory := newTestServer(t, makeSchema())
	original, err := memory.FindCachedCollection(t.Context(), testCollectionName)
	require.NoError(t, err)
	renamed, created := proto.CloneOf(original), proto.CloneOf(original)
	renamed.Name, created.Collection.Id = "former", original.GetCollection().GetId()+1
	backend := &movedAliasBackend{memory, nil, map[chunk.RequestID]bool{}}
	for _, target := range []*Collection{original, created} {
		backend.byName = map[string]*Collection{"former": renamed, testCollectionName: target}
		request := &milvuspb.DeleteRequest{CollectionName: testCollectionName, Expr: "id in [1]"}
		if _, err := NewServer(backend).Delete(addHeaders(t, headers), request); err != nil {
			require.ErrorIs(t, err, ErrOutcomeUnknown)
		}
	}
	return len(backend.isLogged)
}

func TestResendOfNodeDoesNotFollowARename(t *testing.T) {
	require.Equal(t, 1, repeatDeleteAfterRename(t, nodeHeaders+"1 idempotency-key=a"))
	require.Equal(t, 1, repeatDeleteAfterRename(t, nodeHeaders+"1"))
}

// revocationBackend counts the lookups in former targets, and those of them that revoke tokens.
type revocationBackend struct {
	*movedAliasBackend
	lookupCount, revocationCount atomic.Int64
}

func (*revocationBackend) Write(context.Context, *WriteRequest) (WriteResult, error) {
	return WriteResult{}, nil
}

func (b *revocationBackend) FindWrite(
	ctx context.Context, request *WriteRequest, formerName string,
) (WriteResult, error) {
	if formerName == "" {
		return WriteResult{}, ErrWriteNotFound
	}
	b.lookupCount.Add(1)
	err := request.Revocation.RevokeOnce(ctx, func() error { b.revocationCount.Add(1); return nil })
	return WriteResult{}, cmp.Or(err, ErrWriteNotFound)
}

func TestRenewedConnectionRevokesTheTokensOfAFormerTargetOnce(t *testing.T) {
	_, memory := newTestServer(t, makeSchema())
	former, err := memory.FindCachedCollection(t.Context(), testCollectionName)
	require.NoError(t, err)
	current := proto.CloneOf(former)
	current.Collection.Id++
	byName := map[string]*Collection{"former": former, testCollectionName: current}
	for _, userAgent := range []string{"grpc-java", "grpc-node-js", "grpc-python"} {
		backend := &revocationBackend{movedAliasBackend: &movedAliasBackend{memory, byName, nil}}
		client := dialSDK(t, NewServer(backend), userAgent)
		require.NoError(t, client.deleteRows("id in [1]"))
		require.NoError(t, client.deleteRows("id in [2]"))
		require.Equal(t, []int64{2, 1}, []int64{backend.lookupCount.Load(), backend.revocationCount.Load()}, userAgent)
	}
}

// unavailableIDsBackend fails its first allocation of IDs.
type unavailableIDsBackend struct {
	*movedAliasBackend
	hasFailed bool
}

func (b *unavailableIDsBackend) AllocateIDs(ctx context.Context, count int) (int64, error) {
	if !b.hasFailed {
		b.hasFailed = true
		return 0, ErrUnavailable
	}
	return b.memoryBackend.AllocateIDs(ctx, count)
}

func TestKeyedWriteIsRefusedIfItsLookupInAFormerTargetFails(t *testing.T) {
	_, rows := newRowServer(t, true)
	former, err := rows.FindCachedCollection(t.Context(), testCollectionName)
	require.NoError(t, err)
	current := proto.CloneOf(former)
	current.Alias, current.Collection.Id = "live", former.GetCollection().GetId()+1
	byName := map[string]*Collection{"former": former, "live": current}
	backend := &unavailableIDsBackend{
		movedAliasBackend: &movedAliasBackend{rows.memoryBackend, byName, map[chunk.RequestID]bool{}},
	}
	fields := []*schemapb.FieldData{makeVectors(2, 1, 1)}
	request := &milvuspb.InsertRequest{CollectionName: "live", NumRows: 1, FieldsData: fields}
	_, err = NewServer(backend).Insert(addHeaders(t, "idempotency-key=a"), request)
	require.ErrorIs(t, err, ErrUnavailable)
	require.Empty(t, backend.isLogged)
}
