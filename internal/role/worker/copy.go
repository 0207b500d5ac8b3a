package worker

import (
	"context"
	"fmt"
	"path"

	"google.golang.org/protobuf/proto"

	"github.com/segue-db/segue/api/seguepb"
)

// copyFiles runs a CopyTask. A copy has the bytes, and so the format version, of its verified input.
func (a *attempt) copyFiles(ctx context.Context) (*seguepb.TaskResult, error) {
	inputs := a.task.GetCopy().GetFiles()
	copies := make([]*seguepb.FileReference, len(inputs))
	err := runConcurrently(ctx, len(inputs), transferConcurrency, func(ctx context.Context, index int) error {
		data, err := a.env.Cache.ReadFile(ctx, inputs[index], a.pacer)
		a.env.Cache.Remove(inputs[index])
		if err != nil {
			return err
		}
		copies[index] = proto.CloneOf(inputs[index])
		copies[index].Key = a.formatOutputKey(fmt.Sprintf("%d%s", index, path.Ext(inputs[index].GetKey())))
		return a.uploadOutputs(ctx, output{copies[index], data})
	})
	return &seguepb.TaskResult{Copies: copies}, err
}
