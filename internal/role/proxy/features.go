package proxy

import (
	"fmt"

	"github.com/segue-db/segue/internal/model/feature"
	"github.com/segue-db/segue/internal/protocol/milvusapi"
)

// canAnswer reports whether the node is connected and has the required features. They are those of the
// connection's handshake and not of a registration, because another binary can restart at the same address.
func (n *queryNode) canAnswer(required feature.Set) bool {
	connection := n.connection.Load()
	return connection != nil && connection.GetPeerFeatures().Contains(required)
}

// hasFeatures reports whether each shard has a connected replica, and each of those has the required features.
func (r *route) hasFeatures(required feature.Set) bool {
	for index := range r.shards {
		isConnected := false
		for _, node := range r.shards[index].nodes {
			if connection := node.connection.Load(); connection != nil {
				if isConnected = true; !connection.GetPeerFeatures().Contains(required) {
					return false
				}
			}
		}
		if !isConnected {
			return false
		}
	}
	return true
}

// describeMissingFeatures returns a suffix for an error message that names a replica of the shard which
// lacks features of the read, or "".
func (r *read) describeMissingFeatures(shardIndex int) string {
	for _, node := range r.route.shards[shardIndex].nodes {
		connection := node.connection.Load()
		if connection == nil {
			continue
		}
		if missing := r.requiredFeatures &^ connection.GetPeerFeatures(); missing != 0 {
			return fmt.Sprintf("; the query node at %s lacks the features %s, so upgrade it", node.address, missing)
		}
	}
	return ""
}

// getCollection returns the collection that the table lists under name, unless this binary does not know its schema.
func (t *routingTable) getCollection(name string) (*milvusapi.Collection, error) {
	collection := t.byName[name]
	if err := t.byID[collection.GetCollection().GetId()].schemaError; err != nil {
		return nil, err
	}
	return collection, nil
}
