package emulator

import (
	"context"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httputil"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sync/errgroup"
)

// listPage has the fields of a ListObjectsV2 response that objstore reads.
type listPage struct {
	XMLName               xml.Name `xml:"ListBucketResult"`
	IsTruncated           bool
	NextContinuationToken string `xml:",omitempty"`
	Contents              []listedObject
}

type listedObject struct {
	Key  string
	Size int64
}

type storeRouter struct {
	storeAddresses []string
	transport      *http.Transport
}

// RunStoreRouter serves the stores at storeAddresses as one store until ctx ends. The hash of a key
// selects its store, so all routers need the same addresses in the same order. A router has no state,
// and one on each client's machine adds up the bandwidth and the disks of the stores' machines.
func RunStoreRouter(ctx context.Context, listener net.Listener, storeAddresses []string) error {
	if len(storeAddresses) == 0 {
		return errors.New("storeAddresses is empty, expected at least one HOST:PORT")
	}
	router := storeRouter{storeAddresses, &http.Transport{MaxIdleConnsPerHost: 64, DisableCompression: true}}
	defer router.transport.CloseIdleConnections()
	// The Host header stays as it is, because the request's signature covers it.
	objects := &httputil.ReverseProxy{Transport: router.transport, Rewrite: func(request *httputil.ProxyRequest) {
		request.Out.URL.Scheme = "http"
		request.Out.URL.Host = storeAddresses[xxhash.Sum64String(request.In.URL.Path)%uint64(len(storeAddresses))]
	}}
	server := &http.Server{
		ReadHeaderTimeout: controlTimeout,
		Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if request.URL.Query().Has("list-type") {
				router.serveList(writer, request)
			} else {
				objects.ServeHTTP(writer, request)
			}
		}),
	}
	defer context.AfterFunc(ctx, func() { server.Close() })()
	if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

func (r *storeRouter) serveList(writer http.ResponseWriter, request *http.Request) {
	pages := make([]listPage, len(r.storeAddresses))
	var group errgroup.Group
	for index, address := range r.storeAddresses {
		group.Go(func() error { return r.readListPage(request, address, &pages[index]) })
	}
	if err := group.Wait(); err != nil {
		http.Error(writer, err.Error(), http.StatusBadGateway)
		return
	}
	_ = xml.NewEncoder(writer).Encode(mergeListPages(pages))
}

func (r *storeRouter) readListPage(request *http.Request, address string, page *listPage) error {
	forwarded := request.Clone(request.Context())
	forwarded.URL.Scheme, forwarded.URL.Host, forwarded.RequestURI = "http", address, ""
	response, err := r.transport.RoundTrip(forwarded)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err != nil {
		return err
	}
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("list the store %s: status %d: %s", address, response.StatusCode, body)
	}
	return xml.Unmarshal(body, page)
}

// mergeListPages ends the merged page where the first truncated one ends, since that store's next
// keys are unknown. The emulator's continuation token is the page's last key.
func mergeListPages(pages []listPage) (merged listPage) {
	for _, page := range pages {
		merged.Contents = append(merged.Contents, page.Contents...)
		if page.IsTruncated && (!merged.IsTruncated || page.NextContinuationToken < merged.NextContinuationToken) {
			merged.IsTruncated, merged.NextContinuationToken = true, page.NextContinuationToken
		}
	}
	merged.Contents = slices.DeleteFunc(merged.Contents, func(object listedObject) bool {
		return merged.IsTruncated && object.Key > merged.NextContinuationToken
	})
	slices.SortFunc(merged.Contents, func(a, b listedObject) int { return strings.Compare(a.Key, b.Key) })
	return merged
}
