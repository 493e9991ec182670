// Package adminpool calls the admin API of a cluster in which any server may be paused or isolated.
package adminpool

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"ringtalk/internal/base/clock"
	"ringtalk/internal/deployment/localcluster"
	"ringtalk/internal/server/admin"
)

const retryInterval = 100 * time.Millisecond

// member is one server of a Pool.
type member struct {
	name   string
	client *admin.Client
}

// Pool keeps using one server until a call fails. It is safe for concurrent use.
type Pool struct {
	cluster      *localcluster.Cluster
	founders     []member
	currentIndex atomic.Int64
	// IsImpaired reports whether the named server is known not to work. It may be replaced before
	// the first call.
	IsImpaired func(serverName string) bool
}

// New returns a pool of the founders of cluster's overlay, on whichever hosts they run, and of the
// servers of this host.
func New(cluster *localcluster.Cluster) (*Pool, error) {
	pool := &Pool{cluster: cluster, IsImpaired: func(string) bool { return false }}
	for _, founder := range cluster.Deployment.Founders {
		client, err := admin.NewClient(admin.ClientConfig{
			URLs: []string{founder.GetURL()}, Credentials: cluster.Operator, HTTPClient: cluster.HTTPClient,
		})
		if err != nil {
			return nil, err
		}
		pool.founders = append(pool.founders, member{founder.Name, client})
	}
	pool.currentIndex.Store(rand.Int64N(int64(len(pool.founders))))
	return pool, nil
}

// WaitUntilReady waits until each founder has answered its readiness check, with up to maxRequestCount at a time.
func (p *Pool) WaitUntilReady(ctx context.Context, maxRequestCount int) error {
	const pollInterval = time.Second
	checks, ctx := errgroup.WithContext(ctx)
	checks.SetLimit(maxRequestCount)
	for _, founder := range p.cluster.Deployment.Founders {
		checks.Go(func() error {
			for {
				err := localcluster.CheckReadiness(ctx, p.cluster.HTTPClient, founder.GetURL())
				if err == nil {
					return nil
				}
				if !clock.Sleep(ctx, pollInterval) {
					return fmt.Errorf("%s is not ready: %w", founder.Name, err)
				}
			}
		})
	}
	return checks.Wait()
}

// Call retries operation on one server after another until it succeeds or ctx ends.
func (p *Pool) Call(
	ctx context.Context, attemptTimeout time.Duration, operation func(context.Context, *admin.Client) error,
) error {
	for {
		err := p.CallOnce(ctx, attemptTimeout, operation)
		if err == nil || !clock.Sleep(ctx, retryInterval) {
			return err
		}
	}
}

// CallOnce runs operation on the current server. After a failure the next server becomes current.
func (p *Pool) CallOnce(
	ctx context.Context, timeout time.Duration, operation func(context.Context, *admin.Client) error,
) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	members := slices.Clone(p.founders)
	for _, server := range p.cluster.Servers() {
		members = append(members, member{server.Name, server.Admin})
	}
	index := p.selectIndex(members)
	err := operation(ctx, members[index].client)
	if err != nil {
		p.currentIndex.Store(int64(index + 1))
	}
	return err
}

// Query is Call for a method of admin.Client that looks up a name.
func Query[Result any](ctx context.Context, pool *Pool, name string,
	method func(*admin.Client, context.Context, string) (Result, error),
) (result Result, err error) {
	// A group's tree takes two rounds of calls, each of which waits 2 s for a server that does not answer.
	const attemptTimeout = 4500 * time.Millisecond
	err = pool.Call(ctx, attemptTimeout, func(ctx context.Context, client *admin.Client) (err error) {
		result, err = method(client, ctx, name)
		return err
	})
	return result, err
}

func (p *Pool) selectIndex(members []member) int {
	firstIndex := int(p.currentIndex.Load())
	for offset := range members {
		if index := (firstIndex + offset) % len(members); !p.IsImpaired(members[index].name) {
			return index
		}
	}
	return firstIndex % len(members)
}
