package milvusapi

import (
	"cmp"
	"context"
	"encoding/base64"
	"errors"
	"maps"
	"slices"

	"github.com/milvus-io/milvus-proto/go-api/v2/commonpb"
	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"google.golang.org/protobuf/proto"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/cluster/gate"
	"github.com/segue-db/segue/internal/protocol/access"
	"github.com/segue-db/segue/internal/storage/catalog"
)

// The object types of a grant.
const collectionObject, globalObject, userObject = "Collection", "Global", "User"

func decodePassword(encoded string) (string, error) {
	password, err := base64.StdEncoding.DecodeString(encoded)
	if err != nil {
		return "", newInvalidError("the password is not in base64")
	}
	return string(password), nil
}

// OmitPasswords returns request, or a copy without its passwords. A fast hash of the result can be stored.
func OmitPasswords(request proto.Message) proto.Message {
	switch request := request.(type) {
	case *milvuspb.CreateCredentialRequest:
		return &milvuspb.CreateCredentialRequest{Username: request.GetUsername()}
	case *milvuspb.UpdateCredentialRequest:
		return &milvuspb.UpdateCredentialRequest{Username: request.GetUsername()}
	}
	return request
}

// CreateCredential creates a user.
func (s *Server) CreateCredential(
	ctx context.Context,
	request *milvuspb.CreateCredentialRequest,
) (*commonpb.Status, error) {
	password, err := decodePassword(request.GetPassword())
	if err != nil {
		return nil, err
	}
	return toStatus(access.CreateUser(ctx, request.GetUsername(), password))
}

// UpdateCredential changes a password.
func (s *Server) UpdateCredential(
	ctx context.Context,
	request *milvuspb.UpdateCredentialRequest,
) (*commonpb.Status, error) {
	oldPassword, oldError := decodePassword(request.GetOldPassword())
	newPassword, newError := decodePassword(request.GetNewPassword())
	if err := errors.Join(oldError, newError); err != nil {
		return nil, err
	}
	return toStatus(access.ChangePassword(ctx, request.GetUsername(), oldPassword, newPassword))
}

// DeleteCredential drops a user.
func (s *Server) DeleteCredential(
	ctx context.Context,
	request *milvuspb.DeleteCredentialRequest,
) (*commonpb.Status, error) {
	return toStatus(access.DropUser(ctx, request.GetUsername()))
}

// ListCredUsers returns the names of the users.
func (s *Server) ListCredUsers(
	ctx context.Context,
	_ *milvuspb.ListCredUsersRequest,
) (*milvuspb.ListCredUsersResponse, error) {
	record, err := access.ReadRecord(ctx)
	if err != nil {
		return nil, err
	}
	return &milvuspb.ListCredUsersResponse{Status: newSuccess(), Usernames: selectNames(record.GetUsers(), "")}, nil
}

// selectNames returns the sorted keys of entries, or only name unless that is empty.
func selectNames[Entry any](entries map[string]Entry, name string) []string {
	return slices.DeleteFunc(
		slices.Sorted(maps.Keys(entries)),
		func(key string) bool { return name != "" && key != name },
	)
}

// SelectUser describes one user or all. A user needs no privilege to describe itself.
func (s *Server) SelectUser(
	ctx context.Context,
	request *milvuspb.SelectUserRequest,
) (*milvuspb.SelectUserResponse, error) {
	if err := access.CheckUser(ctx, request.GetUser().GetName(), "SelectUser"); err != nil {
		return nil, err
	}
	record, err := access.ReadRecord(ctx)
	if err != nil {
		return nil, err
	}
	response := &milvuspb.SelectUserResponse{Status: newSuccess()}
	for _, name := range selectNames(record.GetUsers(), request.GetUser().GetName()) {
		result := &milvuspb.UserResult{User: &milvuspb.UserEntity{Name: name}}
		for _, role := range record.GetUsers()[name].GetRoles() {
			if request.GetIncludeRoleInfo() {
				result.Roles = append(result.Roles, &milvuspb.RoleEntity{Name: role})
			}
		}
		response.Results = append(response.Results, result)
	}
	return response, nil
}

// CreateRole creates a role without grants.
func (s *Server) CreateRole(ctx context.Context, request *milvuspb.CreateRoleRequest) (*commonpb.Status, error) {
	return toStatus(access.CreateRole(ctx, request.GetEntity().GetName()))
}

// DropRole drops a role.
func (s *Server) DropRole(ctx context.Context, request *milvuspb.DropRoleRequest) (*commonpb.Status, error) {
	return toStatus(access.DropRole(ctx, request.GetRoleName(), request.GetForceDrop()))
}

// OperateUserRole gives a role to a user, or takes it.
func (s *Server) OperateUserRole(
	ctx context.Context,
	request *milvuspb.OperateUserRoleRequest,
) (*commonpb.Status, error) {
	isMember := request.GetType() == milvuspb.OperateUserRoleType_AddUserToRole
	return toStatus(access.SetMembership(ctx, request.GetUsername(), request.GetRoleName(), isMember))
}

// SelectRole describes one role or all.
func (s *Server) SelectRole(
	ctx context.Context,
	request *milvuspb.SelectRoleRequest,
) (*milvuspb.SelectRoleResponse, error) {
	record, err := access.ReadRecord(ctx)
	if err != nil {
		return nil, err
	}
	response, userNames := &milvuspb.SelectRoleResponse{Status: newSuccess()}, selectNames(record.GetUsers(), "")
	for _, name := range selectNames(access.ListRoles(record), request.GetRole().GetName()) {
		result := &milvuspb.RoleResult{Role: &milvuspb.RoleEntity{Name: name}}
		for _, userName := range userNames {
			if request.GetIncludeUserInfo() && slices.Contains(record.GetUsers()[userName].GetRoles(), name) {
				result.Users = append(result.Users, &milvuspb.UserEntity{Name: userName})
			}
		}
		response.Results = append(response.Results, result)
	}
	return response, nil
}

// OperatePrivilege grants or revokes a privilege on an object of the older API.
func (s *Server) OperatePrivilege(
	ctx context.Context,
	request *milvuspb.OperatePrivilegeRequest,
) (*commonpb.Status, error) {
	entity := request.GetEntity()
	grant := &seguepb.Grant{Privilege: entity.GetGrantor().GetPrivilege().GetName(), Collection: entity.GetObjectName()}
	switch object, isWildcard := entity.GetObject().GetName(), grant.Privilege == "*" || grant.Privilege == "All"; {
	case object == collectionObject && isWildcard:
		grant.Privilege = access.GroupReadWrite
	case object == globalObject:
		grant.Collection = cmp.Or(grant.Collection, access.AllCollections)
	case object == userObject && (isWildcard || grant.Collection != access.AllCollections):
		return nil, newUnsupportedError("a grant on a single user, or of every privilege on users")
	case object != collectionObject && object != userObject:
		return nil, newInvalidError("the object type is %.64q, expected Collection, Global or User", object)
	}
	// Java's revokePrivilege does not send its dbName.
	mayLackDatabase := entity.GetDbName() == "" && isJavaSDK(getHeader(ctx, userAgentHeader))
	target := access.GrantTarget{Grant: grant, MayLackDatabase: mayLackDatabase}
	target.MayBeWidened = entity.GetObject().GetName() == globalObject && grant.Collection != access.AllCollections
	return s.setGrant(ctx, entity.GetRole(), entity.GetDbName(), target, request.GetType())
}

// OperatePrivilegeV2 grants or revokes a privilege or a built-in group.
func (s *Server) OperatePrivilegeV2(
	ctx context.Context,
	request *milvuspb.OperatePrivilegeV2Request,
) (*commonpb.Status, error) {
	grant := &seguepb.Grant{
		Privilege:  request.GetGrantor().GetPrivilege().GetName(),
		Collection: request.GetCollectionName(),
	}
	return s.setGrant(ctx, request.GetRole(), request.GetDbName(), access.GrantTarget{Grant: grant}, request.GetType())
}

// getGrantDatabase returns the database that a call on grants names, or else the selected one.
func getGrantDatabase(ctx context.Context, name string) string {
	return catalog.ParseDatabaseName(cmp.Or(name, getDatabase(ctx)))
}

func (s *Server) setGrant(
	ctx context.Context, role *milvuspb.RoleEntity, databaseName string, grant access.GrantTarget,
	operation milvuspb.OperatePrivilegeType,
) (_ *commonpb.Status, err error) {
	grant.Database = getGrantDatabase(ctx, databaseName)
	isGranted := operation == milvuspb.OperatePrivilegeType_Grant
	if isGranted && grant.Database != access.AllDatabases {
		_, err = s.findDatabase(ctx, grant.Database)
	} else if isGranted {
		// Until then, only the default database exists, and earlier releases must be able to revoke the grant.
		if err = s.backend.RequireGeneration(ctx, 3); errors.Is(err, gate.ErrNotFinalized) {
			grant.Database, err = "", nil
		}
	}
	if err != nil {
		return nil, err
	}
	grant.AliasedScopes = listAliasedScopes(s.backend.GetRouting(), grant.Grant)
	return toStatus(access.SetGrant(ctx, role.GetName(), grant, isGranted))
}

// listAliasedScopes returns the collections for which the name in grant is an alias, unless a collection in the scope
// of grant has that name. It uses the proxy's routing, so that a revocation needs no leader.
func listAliasedScopes(routing *seguepb.Routing, grant *seguepb.Grant) (scopes []access.Scope) {
	for _, collection := range routing.GetCollections() {
		scope := access.GetScope(collection)
		if grant.GetDatabase() != access.AllDatabases && grant.GetDatabase() != scope.Database {
			continue
		}
		if scope.Collection == grant.GetCollection() {
			return nil
		}
		targetID, isAlias := routing.GetAliases()[catalog.QualifyName(scope.Database, grant.GetCollection())]
		if isAlias && targetID == collection.GetCollection().GetId() {
			scopes = append(scopes, scope)
		}
	}
	return scopes
}

// SelectGrant returns the grants of a role that apply in a database, or those on one object name.
func (s *Server) SelectGrant(
	ctx context.Context,
	request *milvuspb.SelectGrantRequest,
) (*milvuspb.SelectGrantResponse, error) {
	selector := request.GetEntity()
	record, err := access.ReadRecord(ctx)
	if err != nil {
		return nil, err
	}
	role, err := access.FindRole(record, selector.GetRole().GetName())
	if err != nil {
		return nil, err
	}
	response := &milvuspb.SelectGrantResponse{Status: newSuccess()}
	for _, grant := range role.GetGrants() {
		if name := selector.GetObjectName(); name != "" && name != grant.GetCollection() {
			continue
		}
		if database := getGrantDatabase(ctx, selector.GetDbName()); database != access.AllDatabases &&
			grant.GetDatabase() != access.AllDatabases && grant.GetDatabase() != database {
			continue
		}
		object := collectionObject
		if grant.GetCollection() == access.AllCollections && access.NeedsAllCollections(grant.GetPrivilege()) {
			object = globalObject
		}
		response.Entities = append(response.Entities, &milvuspb.GrantEntity{
			Role: selector.GetRole(), Object: &milvuspb.ObjectEntity{Name: object}, ObjectName: grant.GetCollection(),
			DbName: catalog.FormatDatabaseName(grant.GetDatabase()), Grantor: &milvuspb.GrantorEntity{
				User: &milvuspb.UserEntity{}, Privilege: &milvuspb.PrivilegeEntity{Name: grant.GetPrivilege()},
			},
		})
	}
	return response, nil
}
