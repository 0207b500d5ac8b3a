package worker

import (
	"cmp"
	"context"
	"fmt"
	"path"

	"google.golang.org/protobuf/proto"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/format"
	"github.com/segue-db/segue/internal/format/columnar"
	"github.com/segue-db/segue/internal/storage/filecache"
)

// copyFiles runs a CopyTask. A copy has the bytes, and so the format version, of its verified input.
func (a *attempt) copyFiles(ctx context.Context) (*seguepb.TaskResult, error) {
	inputs := a.task.GetCopy().GetFiles()
	copies := make([]*seguepb.FileReference, len(inputs))
	err := runConcurrently(ctx, len(inputs), transferConcurrency, func(ctx context.Context, index int) error {
		file, err := a.files.Open(ctx, inputs[index], a.pacer)
		if err != nil {
			return err
		}
		// A cancelled request can read its body after Put has returned, so the body must not be a mapping.
		var data []byte
		err = a.threads.runJob(ctx, func() error {
			data = columnar.AppendInParts(nil, file.Data)
			if format.Checksum(data) != inputs[index].GetChecksum() {
				err := fmt.Errorf("%w: the copy of %s has another checksum", filecache.ErrDamaged, inputs[index].GetKey())
				// The verification keeps the next attempt from sharing the damaged mapping.
				return cmp.Or(a.files.VerifyFiles(ctx), err)
			}
			return nil
		})
		a.env.Cache.Remove(inputs[index])
		file.Close()
		if err != nil {
			return err
		}
		copies[index] = proto.CloneOf(inputs[index])
		copies[index].Key = a.formatOutputKey(fmt.Sprintf("%d%s", index, path.Ext(inputs[index].GetKey())))
		return a.uploadOutputs(ctx, output{copies[index], data})
	})
	return &seguepb.TaskResult{Copies: copies}, err
}
