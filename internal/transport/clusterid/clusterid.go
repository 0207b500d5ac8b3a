// Package clusterid names the caller's cluster in each call between nodes, so that a node of another cluster
// answers nothing after it has taken a dead node's address. See journal/control/node-identity.md.
package clusterid

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/segue-db/segue/api/seguepb"
)

const (
	metadataKey = "segue-cluster"
	// maxEtcdIDCount bounds the etcd IDs of a name.
	maxEtcdIDCount = 4
)

// Identity is the cluster of one process. Its name is "CLUSTER_ID/ETCD_ID,...", with each etcd that the
// process has been bound to. The etcd IDs distinguish a cluster that was started on a copy of the bucket, and
// the earlier ones keep the nodes connected while they move to an empty etcd.
//
// The zero value and nil send no name, and accept only calls without one.
type Identity struct {
	// mutex serializes AddEtcd.
	mutex sync.Mutex
	name  atomic.Value
}

// AddEtcd records that the process is bound to an etcd.
func (i *Identity) AddEtcd(clusterID, etcdID string) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	_, etcdIDs := parseName(i.GetName())
	if !slices.Contains(etcdIDs, etcdID) {
		etcdIDs = append(etcdIDs[max(len(etcdIDs)+1-maxEtcdIDCount, 0):], etcdID)
		i.name.Store(clusterID + "/" + strings.Join(etcdIDs, ","))
	}
}

// GetName returns what a caller sends.
func (i *Identity) GetName() string {
	if i == nil {
		return ""
	}
	name, _ := i.name.Load().(string)
	return name
}

func parseName(name string) (clusterID string, etcdIDs []string) {
	clusterID, list, _ := strings.Cut(name, "/")
	return clusterID, strings.FieldsFunc(list, func(character rune) bool { return character == ',' })
}

// CheckCaller returns an error if callerName is that of another cluster, or is empty.
func (i *Identity) CheckCaller(callerName string) error {
	name := i.GetName()
	if callerName == name {
		return nil
	}
	if callerName == "" {
		return errors.New("the caller names no cluster, so it is not a node of a supported release")
	}
	clusterID, etcdIDs := parseName(name)
	callerClusterID, callerEtcdIDs := parseName(callerName)
	isShared := func(etcdID string) bool { return slices.Contains(etcdIDs, etcdID) }
	if callerClusterID == clusterID && slices.ContainsFunc(callerEtcdIDs, isShared) {
		return nil
	}
	return fmt.Errorf("the node at this address is in cluster %s, and the caller is in cluster %s", name, callerName)
}

// GetDialOption sends the name with each call.
func (i *Identity) GetDialOption() grpc.DialOption {
	return grpc.WithPerRPCCredentials(callCredentials{i})
}

type callCredentials struct{ identity *Identity }

func (c callCredentials) GetRequestMetadata(context.Context, ...string) (map[string]string, error) {
	return map[string]string{metadataKey: c.identity.GetName()}, nil
}

func (callCredentials) RequireTransportSecurity() bool { return false }

// GetServerOptions refuses the calls of another cluster with UNAVAILABLE, which callers treat as a dead node.
func (i *Identity) GetServerOptions() []grpc.ServerOption {
	return []grpc.ServerOption{
		grpc.ChainUnaryInterceptor(i.interceptCall), grpc.ChainStreamInterceptor(i.interceptStream),
	}
}

func getCallerName(ctx context.Context) string {
	return cmp.Or(metadata.ValueFromIncomingContext(ctx, metadataKey)...)
}

func (i *Identity) checkMetadata(ctx context.Context) error {
	if err := i.CheckCaller(getCallerName(ctx)); err != nil {
		return status.Error(codes.Unavailable, err.Error())
	}
	return nil
}

func (i *Identity) interceptCall(
	ctx context.Context, request any, _ *grpc.UnaryServerInfo, handle grpc.UnaryHandler,
) (any, error) {
	if err := i.checkMetadata(ctx); err != nil {
		return nil, err
	}
	return handle(ctx, request)
}

func (i *Identity) interceptStream(
	service any, stream grpc.ServerStream, info *grpc.StreamServerInfo, handle grpc.StreamHandler,
) error {
	// The leader answers the Sync stream of a caller without a name by excluding that caller.
	err := i.checkMetadata(stream.Context())
	if err != nil &&
		(info.FullMethod != seguepb.Coordinator_Sync_FullMethodName || getCallerName(stream.Context()) != "") {
		return err
	}
	return handle(service, stream)
}
