package rest

import (
	"cmp"
	"context"
	"encoding/base64"

	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"

	"github.com/segue-db/segue/internal/protocol/access"
)

type (
	userParameters        struct{ UserName string }
	roleParameters        struct{ RoleName string }
	membershipParameters  struct{ UserName, RoleName string }
	passwordParameters    struct{ UserName, Password string }
	newPasswordParameters struct{ UserName, Password, NewPassword string }
	objectGrantParameters struct{ RoleName, ObjectType, ObjectName, Privilege string }
	grantParameters       struct{ RoleName, CollectionName, Privilege string }
)

func encodePassword(password string) string {
	return base64.StdEncoding.EncodeToString([]byte(password))
}

func (c *call) createUser(ctx context.Context, parameters *passwordParameters) (memberWriter, error) {
	return returnEmpty(c.server.CreateCredential(ctx, &milvuspb.CreateCredentialRequest{
		Username: parameters.UserName, Password: encodePassword(parameters.Password),
	}))
}

func (c *call) updatePassword(ctx context.Context, parameters *newPasswordParameters) (memberWriter, error) {
	return returnEmpty(c.server.UpdateCredential(ctx, &milvuspb.UpdateCredentialRequest{
		Username:    parameters.UserName,
		OldPassword: encodePassword(parameters.Password), NewPassword: encodePassword(parameters.NewPassword),
	}))
}

func (c *call) dropUser(ctx context.Context, parameters *userParameters) (memberWriter, error) {
	return returnEmpty(c.server.DeleteCredential(ctx, &milvuspb.DeleteCredentialRequest{Username: parameters.UserName}))
}

func (c *call) listUsers(ctx context.Context, _ *struct{}) (memberWriter, error) {
	response, err := c.server.ListCredUsers(ctx, &milvuspb.ListCredUsersRequest{})
	return returnNames(response.GetUsernames(), err)
}

func (c *call) describeUser(ctx context.Context, parameters *userParameters) (memberWriter, error) {
	response, err := c.server.SelectUser(ctx, &milvuspb.SelectUserRequest{
		User: &milvuspb.UserEntity{Name: parameters.UserName}, IncludeRoleInfo: true,
	})
	if err != nil {
		return nil, err
	}
	if len(response.GetResults()) == 0 || parameters.UserName == "" {
		return nil, newInvalidError("user %.255q does not exist", parameters.UserName)
	}
	var names []string
	for _, role := range response.GetResults()[0].GetRoles() {
		names = append(names, role.GetName())
	}
	return returnNames(names, nil)
}

func bindMembership(operation milvuspb.OperateUserRoleType) endpoint {
	return bindParameters(
		"OperateUserRole",
		func(c *call, ctx context.Context, parameters *membershipParameters) (memberWriter, error) {
			return returnEmpty(c.server.OperateUserRole(ctx, &milvuspb.OperateUserRoleRequest{
				Username: parameters.UserName, RoleName: parameters.RoleName, Type: operation,
			}))
		},
	)
}

func (c *call) createRole(ctx context.Context, parameters *roleParameters) (memberWriter, error) {
	request := &milvuspb.CreateRoleRequest{Entity: &milvuspb.RoleEntity{Name: parameters.RoleName}}
	return returnEmpty(c.server.CreateRole(ctx, request))
}

func (c *call) dropRole(ctx context.Context, parameters *roleParameters) (memberWriter, error) {
	return returnEmpty(c.server.DropRole(ctx, &milvuspb.DropRoleRequest{RoleName: parameters.RoleName}))
}

func (c *call) listRoles(ctx context.Context, _ *struct{}) (memberWriter, error) {
	response, err := c.server.SelectRole(ctx, &milvuspb.SelectRoleRequest{})
	var names []string
	for _, result := range response.GetResults() {
		names = append(names, result.GetRole().GetName())
	}
	return returnNames(names, err)
}

func (c *call) describeRole(ctx context.Context, parameters *roleParameters) (memberWriter, error) {
	response, err := c.server.SelectGrant(ctx, &milvuspb.SelectGrantRequest{
		Entity: &milvuspb.GrantEntity{
			Role: &milvuspb.RoleEntity{Name: parameters.RoleName}, DbName: cmp.Or(c.databaseName, access.AllDatabases),
		},
	})
	grants := []object{}
	for _, entity := range response.GetEntities() {
		grants = append(grants, object{
			"objectType": entity.GetObject().
				GetName(),
			"objectName": entity.GetObjectName(),
			"dbName":     entity.GetDbName(),
			"privilege":  entity.GetGrantor().GetPrivilege().GetName(),
			"grantor":    "",
		})
	}
	return returnData(grants, err)
}

func makeGrantor(privilege string) *milvuspb.GrantorEntity {
	return &milvuspb.GrantorEntity{Privilege: &milvuspb.PrivilegeEntity{Name: privilege}}
}

func bindObjectGrant(operation milvuspb.OperatePrivilegeType) endpoint {
	return bindParameters(
		"OperatePrivilege",
		func(c *call, ctx context.Context, parameters *objectGrantParameters) (memberWriter, error) {
			entity := &milvuspb.GrantEntity{
				Role: &milvuspb.RoleEntity{
					Name: parameters.RoleName,
				},
				Object:     &milvuspb.ObjectEntity{Name: parameters.ObjectType},
				ObjectName: parameters.ObjectName,
				Grantor:    makeGrantor(parameters.Privilege),
			}
			return returnEmpty(
				c.server.OperatePrivilege(ctx, &milvuspb.OperatePrivilegeRequest{Entity: entity, Type: operation}),
			)
		},
	)
}

func bindGrant(operation milvuspb.OperatePrivilegeType) endpoint {
	return bindParameters(
		"OperatePrivilegeV2",
		func(c *call, ctx context.Context, parameters *grantParameters) (memberWriter, error) {
			return returnEmpty(c.server.OperatePrivilegeV2(ctx, &milvuspb.OperatePrivilegeV2Request{
				Role: &milvuspb.RoleEntity{Name: parameters.RoleName}, Grantor: makeGrantor(parameters.Privilege),
				CollectionName: parameters.CollectionName, Type: operation,
			}))
		},
	)
}
