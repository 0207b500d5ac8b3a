// Package security authenticates clients, operators and nodes by token, and loads TLS settings. No error
// of this package contains a token or a key.
package security

import (
	"crypto/subtle"
	"crypto/tls"
	"encoding/base64"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
)

// Access is what a request needs, or what a token grants.
type Access uint8

const (
	// AccessApplication covers collections and their rows.
	AccessApplication Access = 1 << iota
	// AccessOperator covers the Admin service and the status page.
	AccessOperator
	// AccessNode covers the internal port. No client token grants it.
	AccessNode
)

var (
	// ErrUnauthenticated reports a missing token, or one that is not valid on the port.
	ErrUnauthenticated = errors.New("the token is missing or invalid")
	// ErrPermissionDenied reports an application token on an operator call.
	ErrPermissionDenied = errors.New("this call needs an operator token")
)

// Config holds a node's credentials. The zero value turns authentication and TLS off.
type Config struct {
	// Each list accepts all of its tokens, which allows rotation. A node sends the first node token.
	ApplicationTokens, OperatorTokens, NodeTokens []string
	// PublicTLS and HTTPTLS need a certificate and a key. NodeTLS is mutual, and also needs a CA.
	PublicTLS, HTTPTLS, NodeTLS TLSFiles
}

// Policy is a validated Config. A nil Policy has neither authentication nor TLS.
type Policy struct {
	// config is that of the start.
	config Config
	tokens atomic.Pointer[tokenList]
	// nodeAuthorization is the header that this node sends to its peers.
	nodeAuthorization                                string
	publicTLS, httpTLS, nodeServerTLS, nodeClientTLS *tls.Config
}

type tokenList []acceptedToken

type acceptedToken struct {
	value  []byte
	grants Access
}

// NewPolicy validates the tokens and loads the certificates.
func NewPolicy(config Config) (policy *Policy, err error) {
	policy = &Policy{config: config}
	if err := policy.replaceTokens(config); err != nil {
		return nil, err
	}
	if len(config.NodeTokens) > 0 {
		policy.nodeAuthorization = EncodeToken(config.NodeTokens[0])
	} else if len(*policy.tokens.Load()) > 0 {
		return nil, errors.New("client tokens are set without a node token, so the internal port would bypass them")
	}
	if policy.publicTLS, err = config.PublicTLS.LoadServerConfig(); err != nil {
		return nil, fmt.Errorf("TLS of the public port: %w", err)
	}
	if policy.httpTLS, err = config.HTTPTLS.LoadServerConfig(); err != nil {
		return nil, fmt.Errorf("TLS of the HTTP port: %w", err)
	}
	if config.NodeTLS == (TLSFiles{}) {
		return policy, nil
	}
	if config.NodeTLS.CAFile == "" {
		return nil, errors.New("TLS of the internal port: the CA file is required")
	}
	if policy.nodeServerTLS, err = config.NodeTLS.LoadServerConfig(); err == nil {
		policy.nodeClientTLS, err = config.NodeTLS.LoadClientConfig()
	}
	if err != nil {
		return nil, fmt.Errorf("TLS of the internal port: %w", err)
	}
	return policy, nil
}

// replaceTokens changes nothing if a token of config is invalid.
func (p *Policy) replaceTokens(config Config) error {
	tokens := &tokenList{}
	err := errors.Join(
		tokens.addTokens("application", config.ApplicationTokens, AccessApplication),
		tokens.addTokens("operator", config.OperatorTokens, AccessApplication|AccessOperator),
		tokens.addTokens("node", config.NodeTokens, AccessNode),
	)
	if err == nil {
		p.tokens.Store(tokens)
	}
	return err
}

func (l *tokenList) addTokens(kind string, tokens []string, grants Access) error {
	for index, token := range tokens {
		if err := validateToken(token); err != nil {
			return fmt.Errorf("%s token %d: %w", kind, index+1, err)
		}
		for _, other := range *l {
			// The holder of USER:PASSWORD also knows PASSWORD, and may put any user before it.
			if other.grants != grants && getPassword(string(other.value)) == getPassword(token) {
				return fmt.Errorf("%s token %d is also a token of another kind; each kind needs its own", kind, index+1)
			}
		}
		*l = append(*l, acceptedToken{[]byte(token), grants})
	}
	return nil
}

// getPassword returns the part of a token after its last colon.
func getPassword(token string) string { return token[strings.LastIndexByte(token, ':')+1:] }

// IsAuthenticationEnabled reports whether requests need a token.
func (p *Policy) IsAuthenticationEnabled() bool { return p != nil && len(p.config.NodeTokens) > 0 }

// EncodeToken returns the authorization metadata of a gRPC call, in the form that the Milvus SDKs send.
func EncodeToken(token string) string { return base64.StdEncoding.EncodeToString([]byte(token)) }

// Authorize checks the value of an authorization header: base64(CREDENTIAL) as in Milvus gRPC,
// "Bearer CREDENTIAL" or "Basic base64(CREDENTIAL)". A credential is a token, or USER:TOKEN with any user.
// It returns nil, ErrUnauthenticated or ErrPermissionDenied.
func (p *Policy) Authorize(authorization string, required Access) error {
	if !p.IsAuthenticationEnabled() {
		return nil
	}
	var buffer [maxCredentialBytes]byte
	granted := p.findGrants(decodeCredential(buffer[:], authorization))
	switch {
	case granted&required != 0:
		return nil
	case granted == AccessApplication && required == AccessOperator:
		return ErrPermissionDenied
	}
	return ErrUnauthenticated
}

// findGrants compares with every token, in a time that depends on lengths but not on contents.
func (p *Policy) findGrants(credential []byte) (granted Access) {
	password := credential
	for index, character := range credential {
		if character == ':' {
			password = credential[index+1:]
			break
		}
	}
	for _, token := range *p.tokens.Load() {
		isEqual := subtle.ConstantTimeCompare(
			credential,
			token.value,
		) | subtle.ConstantTimeCompare(
			password,
			token.value,
		)
		granted |= token.grants * Access(isEqual)
	}
	return granted
}

// DecodeLogin returns the parts of a credential of the form USER:PASSWORD. Authorize describes the header.
func DecodeLogin(authorization string) (user, password string, isLogin bool) {
	var buffer [maxCredentialBytes]byte
	user, password, isLogin = strings.Cut(string(decodeCredential(buffer[:], authorization)), ":")
	return user, password, isLogin && user != ""
}

// decodeCredential returns a prefix of buffer, or nil for a malformed or oversized header.
func decodeCredential(buffer []byte, authorization string) []byte {
	scheme, value, hasScheme := strings.Cut(authorization, " ")
	switch {
	case len(authorization) > len(buffer):
		return nil
	case !hasScheme:
		value = authorization
	case strings.EqualFold(scheme, "Bearer"):
		return buffer[:copy(buffer, value)]
	case !strings.EqualFold(scheme, "Basic"):
		return nil
	}
	length, err := base64.StdEncoding.Decode(buffer, []byte(value))
	if err != nil {
		return nil
	}
	return buffer[:length]
}
