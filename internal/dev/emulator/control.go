package emulator

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"time"
)

const controlTimeout = 5 * time.Second

// controlClient ignores HTTP_PROXY, and keeps no connection to a process that may be restarted.
var controlClient = &http.Client{Transport: &http.Transport{DisableKeepAlives: true}}

// CallControl sends request, if not nil, as JSON, and decodes the reply into response, if not nil.
// A status other than 200 is an error.
func CallControl(ctx context.Context, method, url string, request, response any) error {
	return callWithClient(ctx, controlClient, method, url, request, response)
}

func callWithClient(ctx context.Context, client *http.Client, method, url string, request, response any) error {
	ctx, cancel := context.WithTimeout(ctx, controlTimeout)
	defer cancel()
	var body bytes.Buffer
	if request != nil {
		if err := json.NewEncoder(&body).Encode(request); err != nil {
			return err
		}
	}
	httpRequest, err := http.NewRequestWithContext(ctx, method, url, &body)
	if err != nil {
		return err
	}
	reply, err := client.Do(httpRequest)
	if err != nil {
		return err
	}
	defer reply.Body.Close()
	data, err := io.ReadAll(io.LimitReader(reply.Body, 1<<20))
	switch {
	case err != nil:
		return err
	case reply.StatusCode != http.StatusOK:
		return fmt.Errorf("%s %s: status %d: %s", method, url, reply.StatusCode, bytes.TrimSpace(data))
	case response != nil:
		return json.Unmarshal(data, response)
	}
	return nil
}

// GetStoreStatus returns the conditions and counters of the store at the URL endpoint.
func GetStoreStatus(ctx context.Context, endpoint string) (status StoreStatus, err error) {
	err = CallControl(ctx, http.MethodGet, endpoint+StoreControlPath, nil, &status)
	return status, err
}

// SetStoreConditions replaces the conditions of the store at the URL endpoint.
func SetStoreConditions(ctx context.Context, endpoint string, conditions Conditions) error {
	return CallControl(ctx, http.MethodPut, endpoint+StoreControlPath, conditions, nil)
}
