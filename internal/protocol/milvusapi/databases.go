package milvusapi

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"

	"github.com/milvus-io/milvus-proto/go-api/v2/commonpb"
	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/protocol/access"
	"github.com/segue-db/segue/internal/storage/catalog"
)

// findDatabase returns nil for the default database. The result reflects every change that has returned.
func (s *Server) findDatabase(ctx context.Context, database string) (*seguepb.Database, error) {
	if database == "" {
		return nil, nil
	}
	if err := s.backend.RefreshNames(ctx, ""); err != nil {
		return nil, err
	}
	if found := s.backend.GetRouting().GetDatabases()[database]; found != nil {
		return found, nil
	}
	return nil, NewError(ErrDatabaseNotFound, "%.255q", database)
}

func getDatabaseID(database *seguepb.Database) int64 {
	return int64(cmp.Or(database.GetId(), catalog.DefaultDatabaseID))
}

// ListDatabases returns the default database, and the others that the caller may see.
func (s *Server) ListDatabases(
	ctx context.Context, _ *milvuspb.ListDatabasesRequest,
) (*milvuspb.ListDatabasesResponse, error) {
	if err := s.backend.RefreshNames(ctx, ""); err != nil {
		return nil, err
	}
	databases, response := s.backend.GetRouting().GetDatabases(), &milvuspb.ListDatabasesResponse{Status: newSuccess()}
	for _, name := range append([]string{""}, access.FilterDatabases(ctx, slices.Sorted(maps.Keys(databases)))...) {
		response.DbNames = append(response.DbNames, catalog.FormatDatabaseName(name))
		response.DbIds = append(response.DbIds, getDatabaseID(databases[name]))
		response.CreatedTimestamp = append(response.CreatedTimestamp, makeTimestamp(databases[name].GetCreatedUnixMs()))
	}
	return response, nil
}

// DescribeDatabase describes the selected database.
func (s *Server) DescribeDatabase(
	ctx context.Context, _ *milvuspb.DescribeDatabaseRequest,
) (*milvuspb.DescribeDatabaseResponse, error) {
	name := getDatabase(ctx)
	if name != "" && len(access.FilterDatabases(ctx, []string{name})) == 0 {
		return nil, fmt.Errorf("%w: the user has no privilege in database %q", access.ErrDenied, name)
	}
	database, err := s.findDatabase(ctx, name)
	if err != nil {
		return nil, err
	}
	return &milvuspb.DescribeDatabaseResponse{
		Status: newSuccess(), DbName: catalog.FormatDatabaseName(name), DbID: getDatabaseID(database),
		CreatedTimestamp: makeTimestamp(database.GetCreatedUnixMs()), Properties: toPairs(database.GetProperties()),
	}, nil
}

// CreateDatabase succeeds also if the database exists with the same properties, since SDKs retry it.
func (s *Server) CreateDatabase(
	ctx context.Context,
	request *milvuspb.CreateDatabaseRequest,
) (*commonpb.Status, error) {
	return toStatus(s.changeDatabase(ctx, &seguepb.ChangeDatabaseRequest{
		Name: request.GetDbName(), Change: seguepb.DatabaseChange_DATABASE_CHANGE_CREATE,
		Properties: toMap(request.GetProperties()),
	}))
}

// AlterDatabase sets and removes properties.
func (s *Server) AlterDatabase(ctx context.Context, request *milvuspb.AlterDatabaseRequest) (*commonpb.Status, error) {
	return toStatus(s.changeDatabase(ctx, &seguepb.ChangeDatabaseRequest{
		Name:       catalog.FormatDatabaseName(getDatabase(ctx)),
		Properties: toMap(request.GetProperties()), RemovedProperties: request.GetDeleteKeys(),
	}))
}

// DropDatabase succeeds also if the database does not exist. It refuses one that has a collection.
func (s *Server) DropDatabase(ctx context.Context, request *milvuspb.DropDatabaseRequest) (*commonpb.Status, error) {
	return toStatus(s.changeDatabase(ctx, &seguepb.ChangeDatabaseRequest{
		Name: request.GetDbName(), Change: seguepb.DatabaseChange_DATABASE_CHANGE_DROP,
	}))
}

func (s *Server) changeDatabase(ctx context.Context, request *seguepb.ChangeDatabaseRequest) error {
	if request.GetName() == catalog.DefaultDatabase {
		return newInvalidError("the database %q always exists, and has no properties", catalog.DefaultDatabase)
	}
	if err := checkName("database", request.GetName()); err != nil {
		return err
	}
	for _, name := range slices.Sorted(maps.Keys(request.GetProperties())) {
		if err := checkDatabaseProperty(name, request.GetProperties()[name]); err != nil {
			return err
		}
	}
	if err := s.backend.RequireGeneration(ctx, 3); err != nil {
		return fmt.Errorf("database %q: %w", request.GetName(), err)
	}
	return s.backend.ChangeDatabase(ctx, request)
}

func checkDatabaseProperty(name, value string) (err error) {
	switch {
	case name == catalog.MaxCollectionsProperty:
		_, err = parseInteger(name, value, 0, math.MaxInt32)
	case strings.HasPrefix(name, "database.force.deny.") && strings.EqualFold(value, "false"):
	case !IsLabelProperty(name):
		err = newUnsupportedError("the database property %.255q", name)
	}
	return err
}
