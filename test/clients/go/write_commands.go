package main

import (
	"context"
	"encoding/json"
	"os"
	"slices"
	"strconv"

	"github.com/milvus-io/milvus/client/v2/milvusclient"
	"google.golang.org/grpc/metadata"
)

// writeCommand is one input line. ../python/write_commands.py describes the input and the output.
type writeCommand struct {
	Operation, Label string
	ID               int64
	CallID           string `json:"call_id"`
	CallCount        int    `json:"call_count"`
}

func (c *writeCommand) runCall(ctx context.Context, client *milvusclient.Client, collection string) []int64 {
	ctx = metadata.AppendToOutgoingContext(ctx, "client-request-id", c.CallID)
	rowCount := 1
	if c.Operation == "insert" {
		rowCount = 3
	}
	rows := milvusclient.NewColumnBasedInsertOption(collection).
		WithFloatVectorColumn("vector", 2, slices.Repeat([][]float32{{1, 2}}, rowCount)).
		WithVarcharColumn("label", slices.Repeat([]string{c.Label}, rowCount))
	switch c.Operation {
	case "insert":
		return getIntegers(requireSuccess(client.Insert(ctx, rows)).IDs)
	case "upsert":
		requireSuccess(client.Upsert(ctx, rows.WithInt64Column("id", []int64{c.ID})))
	default:
		requireSuccess(client.Delete(ctx, milvusclient.NewDeleteOption(collection).WithInt64IDs("id", []int64{c.ID})))
	}
	return []int64{c.ID}
}

func runWriteCommands(address, collection string) {
	ctx := context.Background()
	client := requireSuccess(milvusclient.New(ctx, &milvusclient.ClientConfig{Address: address}))
	for input := json.NewDecoder(os.Stdin); input.More(); {
		var command writeCommand
		requireNoError(input.Decode(&command))
		var keys []string
		for range command.CallCount {
			for _, key := range command.runCall(ctx, client, collection) {
				keys = append(keys, strconv.FormatInt(key, 10))
			}
		}
		requireNoError(json.NewEncoder(os.Stdout).Encode(keys))
	}
}
