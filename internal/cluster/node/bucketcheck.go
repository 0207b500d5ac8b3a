package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/base/syncutil"
	"github.com/segue-db/segue/internal/storage/objstore"
)

const (
	bucketNameValue = "bucket-name"
	// verifyingPeerCount nodes are asked at once, so that a dead or paused one causes no delay.
	verifyingPeerCount  = 3
	verificationTimeout = 2 * time.Second
	// peerListingInterval is the period at which a node checks that an unanswered verifying peer is still registered.
	peerListingInterval = 200 * time.Millisecond
)

// ErrBucketCopy reports a bucket that has the cluster's records, but is not the one that its nodes use.
var ErrBucketCopy = errors.New("the bucket is a copy of the cluster's bucket")

// errPeersExited reports that the check must be repeated with other verifying peers.
var errPeersExited = errors.New("each verifying peer's registration has expired or has been replaced")

// checkBucket writes a probe, which a verifying peer must find in its own bucket. The starting node is the writer,
// because a replication target also has what the running nodes write. The cluster's only node has no verifying peer,
// and compares the bucket's name instead.
func (p *process) checkBucket(ctx context.Context, others []*seguepb.NodeRegistration) (err error) {
	others = slices.DeleteFunc(others, func(node *seguepb.NodeRegistration) bool {
		return node.GetId() == p.config.ID
	})
	peers := selectVerifyingPeers(others)
	if len(peers) > 0 {
		err = objstore.RunProbe(ctx, p.store, func(ctx context.Context, key string) error {
			return p.confirmProbe(ctx, key, peers)
		})
	}
	if err != nil {
		return err
	}
	hasCheckedPeer := slices.ContainsFunc(peers, (*seguepb.NodeRegistration).GetGateChecked)
	if !hasCheckedPeer {
		err = p.checkBucketProgress(ctx)
	}
	if err == nil {
		err = p.recordBucketName(ctx, hasCheckedPeer)
	}
	if errors.Is(err, ErrBucketCopy) && len(peers) > 0 {
		// The caller retries until the starting verifying peer has passed its own check, or has exited.
		return fmt.Errorf("node %s has not finished its check of the bucket", peers[0].GetId())
	} else if err != nil {
		return err
	}
	storedName, err := p.storeBucketName(ctx)
	if err == nil && len(peers) == 0 && storedName != p.config.S3.Bucket {
		return fmt.Errorf("%w: --s3-bucket is %q, and this etcd's nodes have used %q; "+
			"to move the cluster, start an empty etcd", ErrBucketCopy, p.config.S3.Bucket, storedName)
	}
	p.hasProvenBucket = err == nil
	return err
}

// storeBucketName returns the first name that was stored in this etcd.
func (p *process) storeBucketName(ctx context.Context) (string, error) {
	storedName, err := p.env.Membership.PutValueIfAbsent(ctx, bucketNameValue, []byte(p.config.S3.Bucket))
	return string(storedName), err
}

// restoreBucketName stores the name again, in case etcd has lost its data.
func (p *process) restoreBucketName(ctx context.Context) (err error) {
	if p.hasProvenBucket {
		_, err = p.storeBucketName(ctx)
	}
	return err
}

// selectVerifyingPeers returns a sample of the nodes that have passed their checks. If all still start, it returns
// the first, which waits for no other node.
func selectVerifyingPeers(others []*seguepb.NodeRegistration) []*seguepb.NodeRegistration {
	var starting, checked []*seguepb.NodeRegistration
	for _, node := range others {
		if node.GetGateChecked() {
			checked = append(checked, node)
		} else {
			starting = append(starting, node)
		}
	}
	if len(checked) == 0 {
		return starting[:min(len(starting), 1)]
	}
	rand.Shuffle(len(checked), func(left, right int) { checked[left], checked[right] = checked[right], checked[left] })
	return checked[:min(len(checked), verifyingPeerCount)]
}

func (p *process) confirmProbe(ctx context.Context, key string, peers []*seguepb.NodeRegistration) error {
	if err := objstore.Create(ctx, p.store, key, []byte(p.config.ID), nil); err != nil {
		return err
	}
	peer, isFound, err := p.findProbe(ctx, key, peers)
	if errors.Is(err, errPeersExited) {
		return err
	}
	peerID := peer.GetId()
	if err != nil {
		p.verificationFailureTime = cmp.Or(p.verificationFailureTime, time.Now())
	}
	if err != nil && time.Since(p.verificationFailureTime) > probeRelayDelay {
		if answer, isAnswered := p.relayProbe(ctx, key); isAnswered {
			peerID, isFound, err = answer.PeerID, answer.IsFound, nil
		}
	}
	if err != nil || isFound {
		return err
	}
	// A coordinator deletes the probe of a process that is paused for long.
	if _, _, err := objstore.Read(ctx, p.store, key); err != nil {
		return err
	}
	return fmt.Errorf("%w: node %s does not find %s, which this node has written to %q; "+
		"check --s3-bucket and --s3-endpoint", ErrBucketCopy, peerID, key, p.config.S3.Bucket)
}

// findProbe returns the first answer of a verifying peer.
func (p *process) findProbe(
	ctx context.Context, key string, peers []*seguepb.NodeRegistration,
) (peer *seguepb.NodeRegistration, isFound bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, verificationTimeout)
	defer cancel()
	type answer struct {
		peer     *seguepb.NodeRegistration
		response *seguepb.FindProbeResponse
		err      error
	}
	answers := make(chan answer, len(peers))
	for _, peer := range peers {
		go func() {
			response, err := p.connectPeer(peer).FindProbe(ctx, &seguepb.FindProbeRequest{Key: key})
			answers <- answer{peer, response, err}
		}()
	}
	exited := make(chan struct{})
	go func() {
		if p.waitForExits(ctx, peers) {
			close(exited)
		}
	}()
	for range peers {
		var received answer
		select {
		case received = <-answers:
		case <-exited:
			return nil, false, errPeersExited
		}
		if received.err == nil {
			return received.peer, received.response.GetFound(), nil
		}
		err = errors.Join(err, fmt.Errorf("node %s: %w", received.peer.GetId(), received.err))
	}
	return nil, false, err
}

// waitForExits reports whether all peers have exited before ctx ends. After a crash of all nodes, a peer's successor
// accepts the connection, and answers only after its own check, which can wait for this node.
func (p *process) waitForExits(ctx context.Context, peers []*seguepb.NodeRegistration) (haveExited bool) {
	isPeer := func(node *seguepb.NodeRegistration) bool {
		return slices.ContainsFunc(peers, func(peer *seguepb.NodeRegistration) bool {
			return peer.GetIncarnation() == node.GetIncarnation()
		})
	}
	for syncutil.Sleep(ctx, peerListingInterval) {
		if _, others, err := p.listRelevantNodes(ctx); err == nil && !slices.ContainsFunc(others, isPeer) {
			return true
		}
	}
	return false
}
