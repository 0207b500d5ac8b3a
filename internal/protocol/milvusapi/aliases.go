package milvusapi

import (
	"context"
	"errors"
	"slices"

	"github.com/milvus-io/milvus-proto/go-api/v2/commonpb"
	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"

	"github.com/segue-db/segue/api/seguepb"
)

// findAliases returns the sorted aliases of a collection, or all aliases if collectionID is 0.
func (s *Server) findAliases(collectionID uint64) []string {
	var aliases []string
	for alias, targetID := range s.backend.GetRouting().GetAliases() {
		if collectionID == 0 || targetID == collectionID {
			aliases = append(aliases, alias)
		}
	}
	slices.Sort(aliases)
	return aliases
}

func (s *Server) setAlias(ctx context.Context, alias, collectionName string, createOnly bool) (*commonpb.Status, error) {
	if err := checkName("alias", alias); err != nil {
		return nil, err
	}
	collection, err := s.backend.FindCollection(ctx, collectionName)
	if err != nil {
		return nil, err
	}
	return toStatus(s.backend.SetAlias(ctx, &seguepb.SetAliasRequest{Alias: alias, CollectionId: collection.GetCollection().GetId(), CreateOnly: createOnly}))
}

// CreateAlias fails if the alias names another collection.
func (s *Server) CreateAlias(ctx context.Context, request *milvuspb.CreateAliasRequest) (*commonpb.Status, error) {
	return s.setAlias(ctx, request.GetAlias(), request.GetCollectionName(), true)
}

// AlterAlias points an alias at a collection.
func (s *Server) AlterAlias(ctx context.Context, request *milvuspb.AlterAliasRequest) (*commonpb.Status, error) {
	return s.setAlias(ctx, request.GetAlias(), request.GetCollectionName(), false)
}

// DropAlias succeeds also if the alias does not exist.
func (s *Server) DropAlias(ctx context.Context, request *milvuspb.DropAliasRequest) (*commonpb.Status, error) {
	if err := s.backend.SetAlias(ctx, &seguepb.SetAliasRequest{Alias: request.GetAlias()}); err != nil && !errors.Is(err, ErrCollectionNotFound) {
		return nil, err
	}
	return newSuccess(), nil
}

// DescribeAlias returns the collection that an alias names.
func (s *Server) DescribeAlias(ctx context.Context, request *milvuspb.DescribeAliasRequest) (*milvuspb.DescribeAliasResponse, error) {
	collection, err := s.backend.FindCollection(ctx, request.GetAlias())
	if errors.Is(err, ErrCollectionNotFound) || err == nil && collection.GetName() == request.GetAlias() {
		return nil, NewError(ErrAliasNotFound, "%.255q", request.GetAlias())
	}
	if err != nil {
		return nil, err
	}
	return &milvuspb.DescribeAliasResponse{Status: newSuccess(), DbName: defaultDatabase, Alias: request.GetAlias(), Collection: collection.GetName()}, nil
}

// ListAliases returns the aliases of one collection, or of all if the request names none.
func (s *Server) ListAliases(ctx context.Context, request *milvuspb.ListAliasesRequest) (*milvuspb.ListAliasesResponse, error) {
	var collectionID uint64
	if request.GetCollectionName() != "" {
		collection, err := s.backend.FindCollection(ctx, request.GetCollectionName())
		if err != nil {
			return nil, err
		}
		collectionID = collection.GetCollection().GetId()
	}
	return &milvuspb.ListAliasesResponse{
		Status: newSuccess(), DbName: defaultDatabase, CollectionName: request.GetCollectionName(), Aliases: s.findAliases(collectionID),
	}, nil
}
