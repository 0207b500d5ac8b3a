package backup

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/storage/catalog"
	"github.com/segue-db/segue/internal/storage/objstore"
)

// SnapshotPrefix begins the name of each snapshot that a backup holds while it copies.
const SnapshotPrefix = "backup:"

const (
	snapshotConcurrency = 8
	releaseTimeout      = 30 * time.Second
)

// Client is the part of admin.Client that a backup calls.
type Client interface {
	GetStatus(ctx context.Context) (*seguepb.ClusterStatus, error)
	CreateSnapshot(ctx context.Context, name, collectionName string) error
	DropSnapshot(ctx context.Context, name string) error
}

// snapshotSet is the snapshots of one creation.
type snapshotSet struct {
	client  Client
	bucket  objstore.Store
	catalog *catalog.Catalog
	// locationPrefix is common to all creations in one location, and prefix extends it for this one.
	locationPrefix, prefix string
	reportNotice           func(format string, arguments ...any)
	// storeFiles copies the files of snapshots that are released before the image is complete.
	storeFiles func(ctx context.Context, files []file) error

	// captures has the latest snapshot of each collection, by its ID.
	captures map[uint64]*capture
	// releasedGeneration is the highest generation that a released snapshot may need.
	releasedGeneration uint32
	// omittedNames has the collections of the start that the image lacks.
	omittedNames []string
}

func newSnapshotSet(client Client, bucket objstore.Store, locationURL string) *snapshotSet {
	digest := sha256.Sum256([]byte(locationURL))
	locationPrefix := fmt.Sprintf("%s%x:", SnapshotPrefix, digest[:4])
	return &snapshotSet{
		client: client, bucket: bucket, catalog: catalog.New(bucket), captures: map[uint64]*capture{},
		locationPrefix: locationPrefix, prefix: locationPrefix + rand.Text()[:8] + ":",
	}
}

// checkCluster refuses the bucket of another cluster, and a record that only the leader knows to be outdated.
func (s *snapshotSet) checkCluster(ctx context.Context) (clusterID string, err error) {
	running, err := s.client.GetStatus(ctx)
	if err != nil {
		return "", err
	}
	stored, err := s.catalog.ReadCluster(ctx)
	if err != nil {
		return "", err
	}
	if stored.GetClusterId() != running.GetClusterId() {
		return "", fmt.Errorf("the endpoint has cluster %s, and the bucket has cluster %s",
			running.GetClusterId(), stored.GetClusterId())
	}
	for _, damage := range running.GetDamages() {
		if slices.Contains([]string{catalog.ClusterKey, catalog.DirectoryKey, catalog.AccessKey}, damage.GetKey()) {
			return "", &catalog.Damage{Key: damage.GetKey(), Problem: damage.GetProblem()}
		}
	}
	return stored.GetClusterId(), nil
}

// dropSnapshots reads the names from the bucket, since ListSnapshots omits those that a failed leader has left incomplete.
func (s *snapshotSet) dropSnapshots(ctx context.Context, prefix string) error {
	directory, err := s.catalog.ReadDirectory(ctx)
	if err != nil {
		return err
	}
	var group errgroup.Group
	group.SetLimit(snapshotConcurrency)
	for name := range directory.GetSnapshots() {
		if strings.HasPrefix(name, prefix) {
			group.Go(func() error { return ignoreNotFound(s.client.DropSnapshot(ctx, name)) })
		}
	}
	return group.Wait()
}

// newReleaseContext returns a context that ends releaseTimeout after ctx.
func newReleaseContext(ctx context.Context) (context.Context, context.CancelFunc) {
	releaseContext, cancel := context.WithCancel(context.WithoutCancel(ctx))
	stop := context.AfterFunc(ctx, func() { time.AfterFunc(releaseTimeout, cancel) })
	return releaseContext, func() {
		stop()
		cancel()
	}
}

// releaseSnapshots continues for releaseTimeout after ctx has ended.
func (s *snapshotSet) releaseSnapshots(ctx context.Context) error {
	releaseContext, cancel := newReleaseContext(ctx)
	defer cancel()
	if err := s.dropSnapshots(releaseContext, s.prefix); err != nil {
		return fmt.Errorf("the snapshots %s* remain until the next backup in this location: %w", s.prefix, err)
	}
	return nil
}

func ignoreNotFound(err error) error {
	if status.Code(err) == codes.NotFound {
		return nil
	}
	return err
}
