package proxy

import (
	"context"
	"encoding/binary"

	"github.com/segue-db/segue/internal/protocol/milvusapi"
	"github.com/segue-db/segue/internal/storage/wal"
)

var _ milvusapi.MarkerBackend = backend{}

// markerStore keeps a marker in the first log of its collection, as a request ID whose prefix is the marker's key.
type markerStore struct{ client *wal.Client }

func makeMarkerRequest(collection *milvusapi.Collection, key uint64, value int64) *wal.Request {
	request := &wal.Request{CollectionID: collection.GetCollection().GetId()}
	if shards := collection.GetCollection().GetShards(); len(shards) > 0 {
		request.Log = shards[0].GetLog()
	}
	binary.LittleEndian.PutUint64(request.ID[:wal.RequestIDPrefixBytes], key)
	binary.LittleEndian.PutUint64(request.ID[wal.RequestIDPrefixBytes:], uint64(value))
	return request
}

// StoreMarker implements milvusapi.MarkerBackend.
func (m markerStore) StoreMarker(ctx context.Context, collection *milvusapi.Collection, key uint64, value int64) {
	m.client.SendNotice(ctx, makeMarkerRequest(collection, key, value))
}

// FindMarker implements milvusapi.MarkerBackend.
func (m markerStore) FindMarker(ctx context.Context, collection *milvusapi.Collection, key uint64) (int64, bool) {
	request := makeMarkerRequest(collection, key, 0)
	request.MatchesIDPrefix = true
	isFound, _ := m.client.FindRequest(ctx, request)
	return int64(binary.LittleEndian.Uint64(request.ID[wal.RequestIDPrefixBytes:])), isFound
}
