package cluster

import (
	"context"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// openSpareConnection connects to a proxy. Its result makes the first call on that connection with Go's HTTP client,
// and requires its success.
func (c *testCluster) openSpareConnection(t *testing.T) (requireCall func(path, body string)) {
	connection, err := net.Dial("tcp", c.readState().Proxies[0])
	require.NoError(t, err)
	t.Cleanup(func() { _ = connection.Close() })
	client := &http.Client{Transport: &http.Transport{
		DialContext: func(context.Context, string, string) (net.Conn, error) { return connection, nil },
	}}
	return func(path, body string) {
		request, err := http.NewRequestWithContext(c.ctx, http.MethodPost, "http://segue/v2/vectordb/"+path,
			strings.NewReader(body))
		require.NoError(t, err)
		response, err := client.Do(request)
		require.NoError(t, err)
		defer response.Body.Close()
		var answer restAnswer
		require.NoError(t, json.NewDecoder(response.Body).Decode(&answer))
		require.Zero(t, answer.Code, "%s: %s", path, answer.Message)
	}
}

func formatUpsertBody(rowCount, version int) string {
	rows := make([]string, rowCount)
	for key := range rows {
		rows[key] = fmt.Sprintf(`{"id":%d,"vector":[1,2],"version":%d}`, key, version)
	}
	return `{"collectionName":"items","data":[` + strings.Join(rows, ",") + `]}`
}

func TestFirstRESTCallOnASpareConnectionFollowsTheCallsSinceItsAccept(t *testing.T) {
	t.Parallel()
	c := startCluster(t, makeMinimalConfig())
	c.requireRESTData("collections/create", "", `{"collectionName":"items","dimension":2,"params":{"shardsNum":4}}`)
	requireUpsert, requireDelete, requireDrop := c.openSpareConnection(
		t,
	), c.openSpareConnection(
		t,
	), c.openSpareConnection(
		t,
	)
	time.Sleep(restStallDuration)

	c.requireRESTData("entities/upsert", "", formatUpsertBody(1, 1))
	requireUpsert("entities/upsert", formatUpsertBody(20, 2))
	c.requireRESTCount(20, "items", "version == 2")

	requireDelete("entities/delete", `{"collectionName":"items","filter":"id < 15"}`)
	c.requireRESTCount(5, "items", "")

	c.requireRESTData("aliases/create", "", `{"collectionName":"items","aliasName":"live"}`)
	requireDrop("aliases/drop", `{"aliasName":"live"}`)
	require.NotContains(t, c.requireRESTData("aliases/list", "", `{}`), "live")
}
