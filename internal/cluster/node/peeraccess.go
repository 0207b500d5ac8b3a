package node

import (
	"context"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/segue-db/segue/api/seguepb"
)

// ReadAccess implements seguepb.PeerServer.
func (s peerService) ReadAccess(ctx context.Context, _ *seguepb.ReadAccessRequest) (*seguepb.AccessRecord, error) {
	record, _, err := s.env.Catalog.ReadAccess(ctx, nil)
	if err != nil {
		return nil, status.Error(codes.Unavailable, err.Error())
	}
	return record, nil
}
