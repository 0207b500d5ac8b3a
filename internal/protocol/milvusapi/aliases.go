package milvusapi

import (
	"context"
	"errors"

	"github.com/milvus-io/milvus-proto/go-api/v2/commonpb"
	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/base/syncutil"
	"github.com/segue-db/segue/internal/protocol/access"
	"github.com/segue-db/segue/internal/storage/catalog"
)

// findAliases returns the sorted local names of the aliases of a collection in database, or of all if collectionID is 0.
func (s *Server) findAliases(database string, collectionID uint64) (aliases []string) {
	routing := s.backend.GetRouting()
	for _, alias := range catalog.ListAliases(routing.GetAliases(), collectionID) {
		if catalog.FindDatabase(routing.GetDatabases(), alias) == database {
			aliases = append(aliases, catalog.UnqualifyName(database, alias))
		}
	}
	return aliases
}

func (s *Server) setAlias(
	ctx context.Context,
	collectionName string,
	change *seguepb.SetAliasRequest,
) (*commonpb.Status, error) {
	if err := checkName("alias", getLocalName(ctx, change.GetAlias())); err != nil {
		return nil, err
	}
	collection, err := s.findByOwnName(ctx, collectionName)
	if err != nil {
		return nil, err
	}
	if change.GetAlterOnly() && s.backend.GetRouting().GetAliases()[change.GetAlias()] == 0 {
		return nil, NewError(ErrAliasNotFound, "%q", change.GetAlias())
	}
	change.CollectionId = collection.GetCollection().GetId()
	if err := s.backend.SetAlias(ctx, change); err != nil {
		return nil, err
	}
	// After this delay, mayLackOwnWrite is true on every proxy for a read that follows a write through the alias.
	if !syncutil.Sleep(ctx, aliasPropagationDelay) {
		return nil, ctx.Err()
	}
	return newSuccess(), nil
}

// CreateAlias fails if the alias names another collection.
func (s *Server) CreateAlias(ctx context.Context, request *milvuspb.CreateAliasRequest) (*commonpb.Status, error) {
	return s.setAlias(
		ctx,
		request.GetCollectionName(),
		&seguepb.SetAliasRequest{Alias: request.GetAlias(), CreateOnly: true},
	)
}

// AlterAlias points an existing alias at a collection.
func (s *Server) AlterAlias(ctx context.Context, request *milvuspb.AlterAliasRequest) (*commonpb.Status, error) {
	return s.setAlias(
		ctx,
		request.GetCollectionName(),
		&seguepb.SetAliasRequest{Alias: request.GetAlias(), AlterOnly: true},
	)
}

// DropAlias succeeds also if the alias does not exist.
func (s *Server) DropAlias(ctx context.Context, request *milvuspb.DropAliasRequest) (*commonpb.Status, error) {
	if err := s.backend.SetAlias(
		ctx,
		&seguepb.SetAliasRequest{Alias: request.GetAlias()},
	); err != nil &&
		!errors.Is(err, ErrCollectionNotFound) {
		return nil, err
	}
	return newSuccess(), nil
}

// DescribeAlias returns the collection that an alias names.
func (s *Server) DescribeAlias(
	ctx context.Context,
	request *milvuspb.DescribeAliasRequest,
) (*milvuspb.DescribeAliasResponse, error) {
	collection, err := s.backend.FindCollection(ctx, request.GetAlias())
	if errors.Is(err, ErrCollectionNotFound) || err == nil && collection.GetAlias() == "" {
		return nil, NewError(ErrAliasNotFound, "%.255q", request.GetAlias())
	}
	if err != nil {
		return nil, err
	}
	return &milvuspb.DescribeAliasResponse{
		Status:     newSuccess(),
		DbName:     catalog.FormatDatabaseName(getDatabase(ctx)),
		Alias:      getLocalName(ctx, request.GetAlias()),
		Collection: catalog.GetLocalName(collection),
	}, nil
}

// ListAliases returns the aliases of one collection, or of all if the request names none.
func (s *Server) ListAliases(
	ctx context.Context,
	request *milvuspb.ListAliasesRequest,
) (*milvuspb.ListAliasesResponse, error) {
	var collectionID uint64
	if request.GetCollectionName() != "" {
		collection, err := s.backend.FindCollection(ctx, request.GetCollectionName())
		if err != nil {
			return nil, err
		}
		collectionID = collection.GetCollection().GetId()
	} else if err := access.CheckScope(ctx, access.Scope{Database: getDatabase(ctx), Collection: access.AllCollections}); err != nil {
		return nil, err
	} else if err := s.backend.RefreshNames(ctx, ""); err != nil {
		return nil, err
	}
	return &milvuspb.ListAliasesResponse{
		Status:         newSuccess(),
		DbName:         catalog.FormatDatabaseName(getDatabase(ctx)),
		CollectionName: getLocalName(ctx, request.GetCollectionName()),
		Aliases:        s.findAliases(getDatabase(ctx), collectionID),
	}, nil
}
