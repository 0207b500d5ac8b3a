package milvusapi

import (
	"context"
	"testing"

	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/protocol/access"
	"github.com/segue-db/segue/internal/transport/security"
)

// renamedBackend has one collection, which is the former target of every other name and has every write.
type renamedBackend struct{ *lookupResultBackend }

func (b renamedBackend) ListFormerTargets(context.Context, *Collection) ([]*Collection, error) {
	return []*Collection{b.collection}, nil
}

func TestFormerTargetOfAnUnknownNameIsExaminedOnlyWithAPrivilegeOnEither(t *testing.T) {
	f, server := newGrantFixture(
		t,
	), NewServer(
		renamedBackend{&lookupResultBackend{newChangingBackend(t, nil, nil), nil}},
	)
	require.NoError(t, access.CreateUser(f.ctx, "shop", "shop-password"))
	require.NoError(t, access.SetMembership(f.ctx, "shop", "reader", true))
	for grantedName, expected := range map[string]error{
		"other": ErrCollectionNotFound, "former": ErrOutcomeUnknown, testCollectionName: ErrOutcomeUnknown,
	} {
		target := access.GrantTarget{Grant: &seguepb.Grant{Privilege: "Delete", Collection: grantedName}}
		require.NoError(t, access.SetGrant(f.ctx, "reader", target, true))
		ctx, err := AuthorizeMethod(
			addHeaders(t, "idempotency-key=a"), f.guard, security.EncodeToken("shop:shop-password"), "Delete")
		require.NoError(t, err)
		_, err = server.Delete(ctx, &milvuspb.DeleteRequest{CollectionName: "former", Expr: "id in [1]"})
		require.ErrorIs(t, err, expected, grantedName)
		require.NoError(t, access.SetGrant(f.ctx, "reader", target, false))
	}
}
