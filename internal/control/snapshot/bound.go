package snapshot

import (
	"context"
	"fmt"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/cluster/gate"
	"github.com/segue-db/segue/internal/control/compaction"
	"github.com/segue-db/segue/internal/format"
)

// ListRegistrationsFunc is a linearizable read of the nodes in etcd.
type ListRegistrationsFunc func(context.Context) ([]*seguepb.NodeRegistration, error)

// holdLowerBound keeps conversion from raising converted_generation until release has been called and a step has
// seen the restored collection or the dropped snapshot.
func (s *Service) holdLowerBound() (release func()) {
	s.cluster.Mutex.Lock()
	defer s.cluster.Mutex.Unlock()
	s.cluster.RestoreCount++
	return func() {
		// This fails only if the term has ended, and the count with it.
		_ = s.cluster.WaitUntil(s.cluster.Context, func() (bool, error) {
			s.cluster.RestoreCount--
			return true, nil
		})
	}
}

// fenceConversionSwap makes a pending swap that raises converted_generation fail, and check its conditions again.
func (s *Service) fenceConversionSwap(ctx context.Context) error {
	if gate.IsConverted(s.cluster.Env.Gate.GetCluster()) {
		return nil
	}
	_, err := s.cluster.Env.Gate.Update(ctx, func(*seguepb.ClusterRecord) error { return nil })
	return err
}

// admitFiles ensures that every node, also one that starts later, reads files. It lowers converted_generation
// first and lists the nodes second, while a node registers first and reads that value second. The caller has
// called holdLowerBound.
func (s *Service) admitFiles(ctx context.Context, files []*seguepb.FileReference) error {
	writeGeneration := s.cluster.Env.Gate.GetWriteGeneration()
	oldFiles := slices.DeleteFunc(slices.Clone(files), func(file *seguepb.FileReference) bool {
		return !compaction.IsOldFile(file, writeGeneration)
	})
	if len(oldFiles) == 0 {
		return nil
	}
	// The lower value would stop these nodes, so a restore that is certain to be refused does not store it.
	if err := s.checkReaders(nil, oldFiles); err != nil {
		return err
	}
	// The swap is also stored if the value is unchanged, so that a concurrent swap which raises it fails.
	_, err := s.cluster.Env.Gate.Update(ctx, func(cluster *seguepb.ClusterRecord) error {
		for _, file := range oldFiles {
			generation := format.FindLatestGeneration(format.Kind(file.GetKind()), file.GetVersion())
			cluster.ConvertedGeneration = min(cluster.GetConvertedGeneration(), generation)
		}
		return nil
	})
	if err != nil {
		return err
	}
	registrations, err := s.listRegistrations(ctx)
	if err != nil {
		return fmt.Errorf("list the registered nodes: %w", err)
	}
	return s.checkReaders(registrations, oldFiles)
}

// checkReaders returns FAILED_PRECONDITION if a node of registrations, or one that the leader knows, cannot read files.
func (s *Service) checkReaders(registrations []*seguepb.NodeRegistration, files []*seguepb.FileReference) error {
	for _, member := range s.cluster.Host.ListNodes() {
		registrations = append(registrations, member.Registration)
	}
	for _, reader := range registrations {
		for _, file := range files {
			if kind := format.Kind(file.GetKind()); !gate.CanRead(reader, kind, file.GetVersion()) {
				return status.Errorf(
					codes.FailedPrecondition,
					"node %s (generation %d) cannot read the snapshot's %s version %d",
					reader.GetId(),
					reader.GetGeneration(),
					kind,
					file.GetVersion(),
				)
			}
		}
	}
	return nil
}
