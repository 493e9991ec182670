package admin

import (
	"context"
	"fmt"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"ringtalk/internal/cluster/directory/directoryservice"
)

// maxListings bounds the listings that a server holds in memory, and the pages that a client requests at once.
const maxListings = 4

// page is the response to a listing with the parameter "page".
type page[Item any] struct {
	Items     []Item `json:"items"`
	PageCount int    `json:"page_count"`
}

func sortByName[Item any](items []Item, getName func(Item) string) []Item {
	slices.SortFunc(items, func(a, b Item) int { return strings.Compare(getName(a), getName(b)) })
	return items
}

// serveListing returns the requested page or, without that parameter, the items of all pages.
func serveListing[Item any](
	r *request, fetchPage func(index int) (page[Item], error), getName func(Item) string,
) (any, error) {
	index, err := parseParameter(r, "page", strconv.Atoi)
	if err != nil {
		return nil, err
	}
	if err := r.handler.listings.Acquire(r.Context(), 1); err != nil {
		return nil, fmt.Errorf("wait for %d other listings: %w", maxListings, err)
	}
	defer r.handler.listings.Release(1)
	first, err := fetchPage(index)
	for index := 1; err == nil && index < first.PageCount && !r.URL.Query().Has("page"); index++ {
		var next page[Item]
		next, err = fetchPage(index)
		first.Items = append(first.Items, next.Items...)
	}
	if sortByName(first.Items, getName); r.URL.Query().Has("page") {
		return first, err
	}
	return first.Items, err
}

// fetchListing reads all pages of a listing, and returns their items sorted by name.
func fetchListing[Item any](
	ctx context.Context, c *Client, path string, query url.Values, getName func(Item) string,
) ([]Item, error) {
	first, err := fetchPage[Item](ctx, c, path, query, 0)
	if err != nil {
		return nil, err
	}
	pages := make([][]Item, max(first.PageCount, 1))
	pages[0] = first.Items
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxListings)
	var fetchedCount atomic.Int64
	for index := 1; index < len(pages); index++ {
		group.Go(func() error {
			next, err := fetchPage[Item](ctx, c, path, query, index)
			pages[index] = next.Items
			c.ReportProgress("read", 1+int(fetchedCount.Add(1)),
				len(pages), "pages of "+strings.TrimPrefix(path, "/v1/"))
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	return sortByName(append([]Item{}, slices.Concat(pages...)...), getName), nil
}

// restoredOnlyParameter asks for a listing without the ranges that await their restore, instead of a refusal.
const restoredOnlyParameter = "restored_only"

// awaitPage is await for a page of a listing.
func awaitPage(r *request, fetch func(done func(directoryservice.Page, error))) (directoryservice.Page, error) {
	isRestoredOnly, err := parseParameter(r, restoredOnlyParameter, strconv.ParseBool)
	if err != nil {
		return directoryservice.Page{}, err
	}
	encoded, err := await(r, fetch)
	encoded.OmitsAwaitedRanges = isRestoredOnly
	return encoded, err
}

func fetchPage[Item any](ctx context.Context, c *Client, path string, query url.Values, index int) (page[Item], error) {
	return fetchJSON[page[Item]](ctx, c, fmt.Sprint(path, "?page=", index, "&", query.Encode()))
}
