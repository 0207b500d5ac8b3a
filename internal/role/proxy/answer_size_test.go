package proxy

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/model/column"
	"github.com/segue-db/segue/internal/protocol/milvusapi"
)

func TestAnswersAboveTheColumnLimitAreNotMerged(t *testing.T) {
	const answerBytes = 1 << 20
	answer := &call{state: callAccepted, rows: column.Batch{{Width: 8}, {Data: make([]byte, answerBytes)}}}
	operation := &read{}
	for range column.MaxDataBytes / answerBytes {
		operation.calls = append(operation.calls, answer)
	}
	require.NoError(t, operation.processResponses())
	operation.calls = append(operation.calls, answer)
	require.ErrorIs(t, operation.processResponses(), milvusapi.ErrInvalid)
}
