// Package admin is the operator's client. It calls the Admin service through the public port of any
// proxy, and retries while the coordinator fails over.
package admin

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"fmt"
	"strings"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/base/syncutil"
	"github.com/segue-db/segue/internal/transport/security"
)

const (
	defaultRetryTimeout = 30 * time.Second
	retryInterval       = 100 * time.Millisecond
	retryReportDelay    = time.Second
	pollInterval        = 50 * time.Millisecond
	// A connection that is silent for twice keepaliveInterval is replaced, so that a retry can reach another proxy.
	keepaliveInterval = 10 * time.Second
	// minRetryCount is how many long attempts use up Config.RetryTimeout.
	minRetryCount = 6
	// quickCallTimeout bounds one attempt of a call that a working leader answers at once.
	quickCallTimeout = 4 * time.Second
	maxResponseBytes = 64 << 20
)

// ErrRefused marks a request that the cluster's state does not allow. The message names each blocker.
var ErrRefused = errors.New("refused")

var errDrainCancelled = errors.New("an operator has cancelled the request")

// Config selects a cluster.
type Config struct {
	// Endpoint is the HOST:PORT of a proxy's public port, or of a load balancer in front of the proxies.
	Endpoint string
	// Token is the operator token. It is empty for a cluster without authentication.
	Token string
	// TLS enables TLS if it is not nil.
	TLS *tls.Config
	// RetryTimeout bounds how long a call is retried while no coordinator answers. The default is 30 s.
	RetryTimeout time.Duration
	// OnRetry, if it is not nil, receives one message for each call that has been retried for a second.
	OnRetry func(message string)
}

// Client is safe for concurrent use.
type Client struct {
	config     Config
	connection *grpc.ClientConn
	service    seguepb.AdminClient
}

// Dial returns a client. It connects on the first call.
func Dial(config Config) (*Client, error) {
	if config.Endpoint == "" {
		return nil, errors.New("the endpoint is empty, expected HOST:PORT")
	}
	if config.RetryTimeout == 0 {
		config.RetryTimeout = defaultRetryTimeout
	}
	transport := insecure.NewCredentials()
	if config.TLS != nil {
		transport = credentials.NewTLS(config.TLS)
	}
	connection, err := grpc.NewClient("passthrough:///"+config.Endpoint,
		grpc.WithTransportCredentials(transport),
		security.WithToken(config.Token),
		grpc.WithNoProxy(),
		grpc.WithKeepaliveParams(keepalive.ClientParameters{Time: keepaliveInterval, Timeout: keepaliveInterval}),
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(maxResponseBytes)),
		grpc.WithConnectParams(grpc.ConnectParams{
			Backoff: backoff.Config{
				BaseDelay:  50 * time.Millisecond,
				Multiplier: 1.6,
				Jitter:     0.2,
				MaxDelay:   time.Second,
			},
			MinConnectTimeout: 5 * time.Second,
		}))
	if err != nil {
		return nil, fmt.Errorf("dial %s: %w", config.Endpoint, err)
	}
	return &Client{config: config, connection: connection, service: seguepb.NewAdminClient(connection)}, nil
}

// Close releases the connection.
func (c *Client) Close() error { return c.connection.Close() }

// callWithRetry repeats method while it fails with UNAVAILABLE, for at most Config.RetryTimeout.
// A long attempt may have worked until a failover, so only a part of it counts.
func callWithRetry[Request, Response any](ctx context.Context, c *Client,
	method func(context.Context, Request, ...grpc.CallOption) (Response, error), request Request,
) (Response, error) {
	// With the key, the leader recognizes a repetition of a catalog call, also behind a load balancer.
	ctx = metadata.AppendToOutgoingContext(ctx, "idempotency-key", rand.Text())
	var retryDuration time.Duration
	onRetry := c.config.OnRetry
	for isRetry := false; ; isRetry = true {
		startTime := time.Now()
		response, err := method(ctx, request)
		if isRetry && status.Code(err) == codes.AlreadyExists {
			return response, fmt.Errorf("an earlier attempt of this call may have succeeded: %w", err)
		}
		if status.Code(err) == codes.FailedPrecondition {
			return response, fmt.Errorf("%w: %s", ErrRefused, status.Convert(err).Message())
		}
		if status.Code(err) != codes.Unavailable {
			return response, err
		}
		if isRetry {
			retryDuration += retryInterval + min(time.Since(startTime), c.config.RetryTimeout/minRetryCount)
		}
		if onRetry != nil && retryDuration >= retryReportDelay {
			onRetry(
				fmt.Sprintf(
					"retrying %s for up to %s: %s",
					c.config.Endpoint,
					c.config.RetryTimeout,
					status.Convert(err).Message(),
				),
			)
			onRetry = nil
		}
		if retryDuration > c.config.RetryTimeout || syncutil.SleepOrError(ctx, retryInterval) != nil {
			return response, fmt.Errorf("no coordinator answered through %s: %w", c.config.Endpoint, err)
		}
	}
}

// withAttemptTimeout turns a slow attempt into UNAVAILABLE. A proxy may have forwarded it to a leader that
// is paused or cut off, and the next attempt reaches the successor.
func withAttemptTimeout[Request any](
	method func(context.Context, Request, ...grpc.CallOption) (*seguepb.ClusterStatus, error),
) func(context.Context, Request, ...grpc.CallOption) (*seguepb.ClusterStatus, error) {
	return func(ctx context.Context, request Request, options ...grpc.CallOption) (*seguepb.ClusterStatus, error) {
		attemptContext, cancel := context.WithTimeout(ctx, quickCallTimeout)
		defer cancel()
		response, err := method(attemptContext, request, options...)
		if status.Code(err) == codes.DeadlineExceeded && ctx.Err() == nil {
			err = status.Errorf(codes.Unavailable, "no answer within %s", quickCallTimeout)
		}
		return response, err
	}
}

// GetStatus returns the cluster's status. NewReport gives its JSON form, and PlanUpgrade the next steps.
func (c *Client) GetStatus(ctx context.Context) (*seguepb.ClusterStatus, error) {
	return callWithRetry(ctx, c, withAttemptTimeout(c.service.GetStatus), &seguepb.GetStatusRequest{})
}

// WaitForStatus polls the status until done returns true. It returns the last status that it read.
func (c *Client) WaitForStatus(
	ctx context.Context,
	done func(*seguepb.ClusterStatus) bool,
) (*seguepb.ClusterStatus, error) {
	var last *seguepb.ClusterStatus
	for {
		current, err := c.GetStatus(ctx)
		if err != nil {
			return last, err
		}
		if last = current; done(last) {
			return last, nil
		}
		if err := syncutil.SleepOrError(ctx, 2*pollInterval); err != nil {
			return last, err
		}
	}
}

// FinalizeUpgrade arms the gate, or with dryRun only checks that it could. A refusal is ErrRefused.
func (c *Client) FinalizeUpgrade(ctx context.Context, dryRun bool) (*seguepb.ClusterStatus, error) {
	return c.FinalizeUpgradeTo(ctx, 0, dryRun)
}

// FinalizeUpgradeTo is FinalizeUpgrade for generation. 0 selects the highest generation of any node, up to
// gate.MaxDefaultTarget.
func (c *Client) FinalizeUpgradeTo(
	ctx context.Context,
	generation uint32,
	dryRun bool,
) (*seguepb.ClusterStatus, error) {
	request := &seguepb.FinalizeUpgradeRequest{DryRun: dryRun, TargetGeneration: generation}
	return callWithRetry(ctx, c, c.service.FinalizeUpgrade, request)
}

// CancelUpgrade reopens a proposed or armed gate. It returns ErrRefused once the gate is committed.
func (c *Client) CancelUpgrade(ctx context.Context) (*seguepb.ClusterStatus, error) {
	return callWithRetry(ctx, c, c.service.CancelUpgrade, &seguepb.CancelUpgradeRequest{})
}

// RequestDrain requests a drain permit for each node and returns at once. A request belongs to the
// process that has the ID now, so a restarted node needs a new one.
func (c *Client) RequestDrain(ctx context.Context, nodeIDs []string) (*seguepb.ClusterStatus, error) {
	return callWithRetry(ctx, c, withAttemptTimeout(c.service.DrainNodes), &seguepb.DrainNodesRequest{NodeIds: nodeIDs})
}

// RequestRollbackDrain is RequestDrain for restarts that do not wait for an overload which no other replica can end.
// A new leader knows only the request, so the caller repeats it while the node waits.
func (c *Client) RequestRollbackDrain(ctx context.Context, nodeIDs []string) (*seguepb.ClusterStatus, error) {
	request := &seguepb.DrainNodesRequest{NodeIds: nodeIDs, IsRollback: true}
	current, err := callWithRetry(ctx, c, withAttemptTimeout(c.service.DrainNodes), request)
	if errors.Is(err, ErrRefused) {
		// A rollback can lead to a release up to 0.7.0, which refuses is_rollback.
		return c.RequestDrain(ctx, nodeIDs)
	}
	return current, err
}

// RemoveStoppedNodes tells the leader that some of ClusterStatus.stopped_node_ids will not start again.
func (c *Client) RemoveStoppedNodes(ctx context.Context, nodeIDs []string) (*seguepb.ClusterStatus, error) {
	request := &seguepb.DrainNodesRequest{NodeIds: nodeIDs, IsRemoval: true}
	return callWithRetry(ctx, c, withAttemptTimeout(c.service.DrainNodes), request)
}

// CancelDrain withdraws the nodes' drain requests and their permits.
func (c *Client) CancelDrain(ctx context.Context, nodeIDs []string) (*seguepb.ClusterStatus, error) {
	return callWithRetry(
		ctx,
		c,
		withAttemptTimeout(c.service.DrainNodes),
		&seguepb.DrainNodesRequest{NodeIds: nodeIDs, Cancel: true},
	)
}

// DrainNodes requests drain permits and returns when every node has received one. It fails, after
// waiting for the others, if a process disappears without one, since it may be paused or restarted. It calls
// onChange, if that is not nil, when a node's permit or blocker changes. Nodes that cannot be down together
// get their permits in waves, so the caller must restart each permitted node while this call is waiting.
func (c *Client) DrainNodes(ctx context.Context, nodeIDs []string, onChange func(*seguepb.NodeStatus)) error {
	current, err := c.RequestDrain(ctx, nodeIDs)
	if err != nil {
		return err
	}
	waiting := map[string]*seguepb.NodeStatus{}
	var lostErrors []error
	for _, id := range nodeIDs {
		waiting[id] = &seguepb.NodeStatus{Registration: FindNode(current, id).GetRegistration()}
	}
	for {
		var forgotten []string
		for id, previous := range waiting {
			node := findDrainingNode(current, id)
			if node == nil || node.GetRegistration().GetIncarnation() != previous.GetRegistration().GetIncarnation() {
				delete(waiting, id)
				lostErrors = append(lostErrors, fmt.Errorf("no drain permit for %s was seen before its process "+
					"stopped or became unreachable; repeat the command if the node runs", id))
				continue
			}
			if onChange != nil && (node.GetDrainPermitted() || node.GetDrainBlocker() != previous.GetDrainBlocker()) {
				onChange(node)
			}
			waiting[id] = node
			if node.GetDrainPermitted() {
				delete(waiting, id)
			} else if node.GetDrainCancelled() {
				delete(waiting, id)
				lostErrors = append(lostErrors, fmt.Errorf("%s: %w", id, errDrainCancelled))
			} else if !node.GetDrainRequested() {
				forgotten = append(forgotten, id)
			}
		}
		if len(waiting) == 0 {
			return errors.Join(lostErrors...)
		}
		if err = syncutil.SleepOrError(ctx, pollInterval); err == nil && len(forgotten) > 0 {
			// The coordinator failed before it stored these requests.
			current, err = c.RequestDrain(ctx, forgotten)
		} else if err == nil {
			current, err = c.GetStatus(ctx)
		}
		if err != nil {
			var blockers []string
			for _, id := range nodeIDs {
				if node, found := waiting[id]; found {
					blockers = append(blockers, fmt.Sprintf("%s (%s)", id, node.GetDrainBlocker()))
				}
			}
			return fmt.Errorf("no drain permit for %s: %w", strings.Join(blockers, ", "), err)
		}
	}
}

// FindNode returns the status of the node with the given ID, or nil.
func FindNode(cluster *seguepb.ClusterStatus, nodeID string) *seguepb.NodeStatus {
	for _, node := range cluster.GetNodes() {
		if node.GetRegistration().GetId() == nodeID {
			return node
		}
	}
	return nil
}

// SetConversionPaused pauses or resumes conversion.
func (c *Client) SetConversionPaused(ctx context.Context, paused bool) (*seguepb.ClusterStatus, error) {
	return callWithRetry(ctx, c, c.service.SetConversion, &seguepb.SetConversionRequest{Paused: &paused})
}

// SetConversionLimit caps the bandwidth of conversion. A bytesPerSecond of 0 removes the cap.
func (c *Client) SetConversionLimit(ctx context.Context, bytesPerSecond uint64) (*seguepb.ClusterStatus, error) {
	return callWithRetry(
		ctx,
		c,
		c.service.SetConversion,
		&seguepb.SetConversionRequest{LimitBytesPerSecond: &bytesPerSecond},
	)
}

// CreateSnapshot returns when the snapshot holds every write acknowledged before the call.
func (c *Client) CreateSnapshot(ctx context.Context, name, collectionName string) error {
	_, err := callWithRetry(
		ctx,
		c,
		c.service.CreateSnapshot,
		&seguepb.SnapshotRequest{Name: name, CollectionName: collectionName},
	)
	return err
}

// ListSnapshots returns the complete snapshots.
func (c *Client) ListSnapshots(ctx context.Context) ([]*seguepb.SnapshotStatus, error) {
	list, err := callWithRetry(ctx, c, c.service.ListSnapshots, &seguepb.SnapshotRequest{})
	return list.GetSnapshots(), err
}

// RestoreSnapshot copies a snapshot into the new collection targetCollectionName.
func (c *Client) RestoreSnapshot(ctx context.Context, name, targetCollectionName string) error {
	_, err := callWithRetry(
		ctx,
		c,
		c.service.RestoreSnapshot,
		&seguepb.SnapshotRequest{Name: name, CollectionName: targetCollectionName},
	)
	return err
}

// DropSnapshot releases a snapshot's files to garbage collection.
func (c *Client) DropSnapshot(ctx context.Context, name string) error {
	_, err := callWithRetry(ctx, c, c.service.DropSnapshot, &seguepb.SnapshotRequest{Name: name})
	return err
}

// SetConversionOrder makes collections convert one after another, before the others. With holdsOthers, those wait.
func (c *Client) SetConversionOrder(
	ctx context.Context,
	names []string,
	holdsOthers bool,
) (*seguepb.ClusterStatus, error) {
	request := &seguepb.ConversionOrderRequest{CollectionNames: names, HoldsOthers: holdsOthers}
	return callWithRetry(ctx, c, c.service.SetConversionOrder, request)
}
