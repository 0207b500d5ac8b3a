package rest

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/protocol/milvusapi"
)

// observedWriter calls onWrite where a stalled client would block the handler.
type observedWriter struct {
	*httptest.ResponseRecorder
	onWrite func()
}

func (w observedWriter) Write(data []byte) (int, error) {
	w.onWrite()
	return w.ResponseRecorder.Write(data)
}

func TestUnreadResponseHoldsOnlyItsOwnMemory(t *testing.T) {
	f := newFixture(t, 64<<20)
	budget := f.handler.budget
	sendRequest := func(path, body string, onWrite func()) {
		writer := observedWriter{httptest.NewRecorder(), onWrite}
		f.handler.ServeHTTP(writer, httptest.NewRequest(http.MethodPost, pathPrefix+path, strings.NewReader(body)))
		require.True(t, strings.HasPrefix(writer.Body.String(), `{"code":0`))
	}
	// Large responses may take 448 MiB.
	hasNoUnreadResult := func() bool {
		first, second := budget.NewReservation(), budget.NewReservation()
		defer first.Release()
		defer second.Release()
		return first.ReserveResponse(milvusapi.MaxResponseBytes) == nil && second.ReserveResponse(192<<20) == nil
	}

	rows := strings.Repeat(fullRow+",", 2999) + fullRow
	sendRequest("entities/insert", `{"collectionName":"c","data":[`+rows+"]}", func() {
		require.InDelta(t, 3000*10, budget.GetUsedBytes(), 3000)
	})
	sendRequest("entities/get", `{"collectionName":"c","id":[`+strings.Repeat("1,", 3000)+"1]}", func() {
		require.Zero(t, budget.GetUsedBytes())
		require.False(t, hasNoUnreadResult())
	})
	require.True(t, hasNoUnreadResult())
}
