package admin

import (
	"context"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/segue-db/segue/api/seguepb"
)

// ListDroppedCollections returns the collections that can be undropped, in the order of their drops.
func (c *Client) ListDroppedCollections(ctx context.Context) ([]*seguepb.DroppedCollectionStatus, error) {
	list, err := callWithRetry(ctx, c, c.service.ListDroppedCollections, &seguepb.ListDroppedCollectionsRequest{})
	return list.GetCollections(), err
}

// UndropCollection gives a dropped collection name, and returns when it is served.
func (c *Client) UndropCollection(ctx context.Context, collectionID uint64, name string) error {
	request := &seguepb.UndropCollectionRequest{CollectionId: collectionID, Name: name}
	_, err := callWithRetry(ctx, c, c.service.UndropCollection, request)
	return err
}

// PurgeCollection hands a dropped collection to garbage collection.
func (c *Client) PurgeCollection(ctx context.Context, collectionID uint64) error {
	_, err := callWithRetry(ctx, c, c.service.PurgeCollection, &seguepb.CollectionRequest{CollectionId: collectionID})
	return err
}

// PurgeMatchingCollections purges the dropped collections whose names match. It does nothing through servers
// that do not keep dropped collections.
func (c *Client) PurgeMatchingCollections(ctx context.Context, matches func(name string) bool) error {
	dropped, err := c.ListDroppedCollections(ctx)
	for _, collection := range dropped {
		if err == nil && matches(collection.GetName()) {
			err = c.PurgeCollection(ctx, collection.GetCollectionId())
		}
	}
	if status.Code(err) == codes.Unimplemented {
		return nil
	}
	return err
}
