package milvusapi

import (
	"context"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/segue-db/segue/internal/protocol/access"
)

const authorizationHeader = "authorization"

// privilegesByMethod has the privilege that each implemented method needs. A method that serves both its caller and
// other users checks the privilege for those itself.
var privilegesByMethod = invertMethods(map[access.Privilege]string{
	access.Login: `Connect GetVersion CheckHealth AllocTimestamp ListDatabases DescribeDatabase HasCollection
		SelectUser UpdateCredential`,
	access.AnyGrant: `DescribeCollection ShowCollections DescribeAlias ListAliases DescribeIndex GetIndexState
		GetIndexBuildProgress GetIndexStatistics GetLoadState GetLoadingProgress GetFlushState HasPartition ShowPartitions`,
	"Search": "Search HybridSearch", "Query": "Query", "Insert": "Insert", "Upsert": "Upsert", "Delete": "Delete",
	"GetStatistics": "GetCollectionStatistics GetPartitionStatistics GetPersistentSegmentInfo GetQuerySegmentInfo",
	"CreateIndex":   "CreateIndex", "DropIndex": "DropIndex", "CreatePartition": "CreatePartition",
	"DropPartition": "DropPartition", "Load": "LoadCollection LoadPartitions",
	"Release": "ReleaseCollection ReleasePartitions",
	"Flush":   "Flush", "Compaction": "ManualCompaction GetCompactionState GetCompactionStateWithPlans",
	"CreateCollection": "CreateCollection AlterCollection AddCollectionField", "DropCollection": "DropCollection",
	"RenameCollection": "RenameCollection", "CreateAlias": "CreateAlias AlterAlias", "DropAlias": "DropAlias",
	"CreateDatabase": "CreateDatabase", "DropDatabase": "DropDatabase", "AlterDatabase": "AlterDatabase",
	"CreateOwnership": "CreateCredential CreateRole", "DropOwnership": "DeleteCredential DropRole",
	"SelectOwnership": "ListCredUsers SelectRole SelectGrant",
	"ManageOwnership": "OperateUserRole OperatePrivilege OperatePrivilegeV2",
})

// clusterMethods has the methods that concern no single database.
var clusterMethods = invertMethods(map[bool]string{
	true: `GetVersion CheckHealth AllocTimestamp ListDatabases CreateDatabase DropDatabase SelectUser UpdateCredential
		CreateCredential DeleteCredential ListCredUsers CreateRole DropRole SelectRole SelectGrant OperateUserRole
		OperatePrivilege OperatePrivilegeV2`,
})

func invertMethods[Value comparable](methodsByValue map[Value]string) map[string]Value {
	values := map[string]Value{}
	for value, methods := range methodsByValue {
		for method := range strings.FieldsSeq(methods) {
			values[method] = value
		}
	}
	return values
}

// AuthorizeMethod returns the context in which a transport calls a method of Server. The Backend must pass each
// collection that it resolves to access.CheckScope. A method without a privilege is refused.
func AuthorizeMethod(ctx context.Context, guard *access.Guard, authorization, method string) (context.Context, error) {
	privilege, isImplemented := privilegesByMethod[method]
	if isImplemented || guard == nil {
		return guard.Authorize(ctx, authorization, privilege)
	}
	if _, err := guard.Authorize(ctx, authorization, access.Login); err != nil {
		return nil, err
	}
	return nil, status.Error(codes.Unimplemented, method)
}
