package security

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/http"
	"strings"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/status"
	"google.golang.org/grpc/tap"
)

const (
	authorizationKey = "authorization"
	// applicationMethodPrefix selects the Milvus services. Any other public method needs an operator.
	applicationMethodPrefix = "/milvus."
)

// authorizeCall is Authorize with a gRPC status.
func (p *Policy) authorizeCall(authorization string, required Access) error {
	switch err := p.Authorize(authorization, required); {
	case err == nil:
		return nil
	case errors.Is(err, ErrPermissionDenied):
		return status.Error(codes.PermissionDenied, err.Error())
	default:
		return status.Error(codes.Unauthenticated, err.Error())
	}
}

// AuthorizePublicCall authenticates a gRPC call of the public port, and returns a gRPC status.
func (p *Policy) AuthorizePublicCall(fullMethod, authorization string) error {
	if strings.HasPrefix(fullMethod, applicationMethodPrefix) {
		return p.authorizeCall(authorization, AccessApplication)
	}
	return p.authorizeCall(authorization, AccessOperator)
}

// GetNodeServerOptions authenticates and encrypts the internal port. It checks a call's headers before gRPC reads its
// body, so a caller without a token cannot make the server allocate a message. grpc.Server.ServeHTTP ignores this
// option; use Serve.
func (p *Policy) GetNodeServerOptions() (options []grpc.ServerOption) {
	if p.IsAuthenticationEnabled() {
		options = append(options, grpc.InTapHandle(func(ctx context.Context, call *tap.Info) (context.Context, error) {
			authorization := ""
			if values := call.Header[authorizationKey]; len(values) > 0 {
				authorization = values[0]
			}
			return ctx, p.authorizeCall(authorization, AccessNode)
		}))
	}
	if p != nil && p.nodeServerTLS != nil {
		options = append(options, grpc.Creds(credentials.NewTLS(p.nodeServerTLS)))
	}
	return options
}

// GetNodeDialOptions returns the options of a connection to another node's internal port.
func (p *Policy) GetNodeDialOptions() (options []grpc.DialOption) {
	if p.IsAuthenticationEnabled() {
		options = append(options, grpc.WithPerRPCCredentials(fixedMetadata{authorizationKey: p.nodeAuthorization}))
	}
	if p != nil && p.nodeClientTLS != nil {
		options = append(options, grpc.WithTransportCredentials(credentials.NewTLS(p.nodeClientTLS)))
	}
	return options
}

// WithToken sends token with every call of a connection. An empty token sends nothing.
func WithToken(token string) grpc.DialOption {
	if token == "" {
		return grpc.EmptyDialOption{}
	}
	return grpc.WithPerRPCCredentials(fixedMetadata{authorizationKey: EncodeToken(token)})
}

type fixedMetadata map[string]string

func (m fixedMetadata) GetRequestMetadata(context.Context, ...string) (map[string]string, error) {
	return m, nil
}

func (fixedMetadata) RequireTransportSecurity() bool { return false }

// WrapPublicListener adds TLS, if it is configured. ALPN prefers HTTP/1.1, so only a client that offers
// nothing but HTTP/2, as gRPC does, sends the HTTP/2 preface.
func (p *Policy) WrapPublicListener(listener net.Listener) net.Listener {
	if p == nil || p.publicTLS == nil {
		return listener
	}
	config := p.publicTLS.Clone()
	config.NextProtos = []string{"http/1.1", "h2"}
	return tls.NewListener(listener, config)
}

// WrapHTTPListener adds TLS to the port of /metrics and the status page, if it is configured.
func (p *Policy) WrapHTTPListener(listener net.Listener) net.Listener {
	if p == nil || p.httpTLS == nil {
		return listener
	}
	return tls.NewListener(listener, p.httpTLS)
}

// RequireOperator passes only requests with an operator token to next. A browser prompts for the token
// as a password.
func (p *Policy) RequireOperator(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		switch err := p.Authorize(request.Header.Get("Authorization"), AccessOperator); {
		case err == nil:
			next.ServeHTTP(writer, request)
		case errors.Is(err, ErrPermissionDenied):
			http.Error(writer, err.Error(), http.StatusForbidden)
		default:
			writer.Header().
				Set("WWW-Authenticate", `Basic realm="Segue: any user name, and the operator token as the password"`)
			http.Error(writer, err.Error(), http.StatusUnauthorized)
		}
	})
}
