package gateway

import (
	"cmp"
	"context"
	"errors"
	"io"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/ledger"
	"github.com/forkyard/forkyard/internal/level"
)

// DeleteImage implements Yard.
func (g *Gateway) DeleteImage(ctx context.Context, req *api.GetRequest) (*api.Empty, error) {
	return g.delete(ctx, "image", req, func() (ledger.Record, error) { return g.imageIf(ctx, req.Id, req.OnlyIf) })
}

func (g *Gateway) image(ctx context.Context, name string) (*ledger.Image, error) {
	if checkImageName(name) != nil {
		return nil, api.Errorf(api.NotFound, "there is no image %.80q", name)
	}
	record, err := g.ledger.GetImage(ctx, name)
	return record, orNotFound(err, "image", name)
}

// imageIf is image for a call with an only_if, which may be nil. The call's commit is guarded by the record.
func (g *Gateway) imageIf(ctx context.Context, name string, meant *api.Image) (*ledger.Image, error) {
	record, err := g.image(ctx, name)
	if meant != nil && (api.KindOf(err) == api.NotFound ||
		err == nil && (record.Root.Digest().String() != meant.Digest || !proto.Equal(record.SpecToStart(), meant.Spec))) {
		return nil, api.Renamed(name)
	}
	return record, err
}

// GetImage implements Yard.
func (g *Gateway) GetImage(ctx context.Context, req *api.GetRequest) (*api.Image, error) {
	record, err := g.image(ctx, req.Id)
	if err != nil {
		return nil, err
	}
	return record.API(), nil
}

// ListImages implements Yard.
func (g *Gateway) ListImages(ctx context.Context, req *api.ListImagesRequest) (*api.ListImagesResponse, error) {
	records, err := g.ledger.ListImagesWithPrefix(ctx, req.Prefix)
	res := &api.ListImagesResponse{}
	for _, record := range records {
		res.Images = append(res.Images, record.API())
	}
	return res, err
}

// putImage is once for a call that ends by committing an image.
func (g *Gateway) putImage(ctx context.Context, name, key string, repeat bool, try func(once string) (*api.Image, error)) (*api.Image, error) {
	if err := checkImageName(name); err != nil {
		return nil, err
	}
	answer, err := g.once(ctx, ledger.PutImage, name, key, repeat, func(once string) (*api.Answer, error) {
		image, err := try(once)
		return &api.Answer{Image: image}, err
	})
	return answer.GetImage(), err
}

// NameImage implements Yard.
func (g *Gateway) NameImage(ctx context.Context, req *api.NameImageRequest) (*api.Image, error) {
	if len(req.Origin) > maxLabelSize {
		return nil, invalid("an origin has at most %d bytes", maxLabelSize)
	}
	return g.putImage(ctx, req.Name, req.Key, false, func(once string) (*api.Image, error) { return g.nameImage(ctx, req, once) })
}

func (g *Gateway) nameImage(ctx context.Context, req *api.NameImageRequest, once string) (*api.Image, error) {
	if err := g.ledger.Space.CheckSpace(); err != nil {
		return nil, err
	}
	for {
		image, err := g.ledger.ImageToReplace(ctx, req.Name)
		if err != nil {
			return nil, err
		}
		var holder ledger.Record
		if req.Image == "" {
			snap, err := g.snapshot(ctx, req.Snapshot)
			if err != nil {
				return nil, err
			}
			holder = snap
			image.Spec, image.LogicalBytes, image.Root, image.Needs, image.Manifest = snap.Spec, snap.LogicalBytes, snap.Root, snap.Needs, ""
		} else {
			other, err := g.imageIf(ctx, req.Image, req.OnlyIf)
			if err != nil {
				return nil, err
			}
			if other.Name == image.Name {
				return other.API(), nil
			}
			holder = other
			image.Spec, image.LogicalBytes, image.Root, image.Needs, image.Manifest = other.Spec, other.LogicalBytes, other.Root, other.Needs, other.Manifest
		}
		if image.Spec = image.SpecToStart(); req.Origin != "" && image.Spec != nil {
			image.Spec.Image = req.Origin
		}
		err = g.ledger.Commit(ctx, ledger.Commit{Once: once, Answer: &api.Answer{Image: image.API()}, Holders: []ledger.Record{holder}, Put: []ledger.Record{image}})
		if !errors.Is(err, ledger.ErrConflict) {
			return image.API(), err
		}
	}
}

// ImportImage implements Yard, by handing the archive to a host.
func (g *Gateway) ImportImage(ctx context.Context, in *connect.ClientStream[api.ImportImageRequest]) (*api.Image, error) {
	if !in.Receive() {
		return nil, cmp.Or(in.Err(), invalid("the image has no name"))
	}
	if len(in.Msg().Spec.GetContainers()) > 0 {
		return nil, invalid("an imported image has no containers")
	}
	if err := cmp.Or(checkSpec(in.Msg().Spec), checkManifest(in.Msg().Manifest)); err != nil {
		return nil, err
	}
	if g.ledger.Level() < level.Five {
		in.Msg().Spec.ForgetHealthTimes()
	}
	return g.putImage(ctx, in.Msg().Name, in.Msg().Key, in.Msg().Repeat, func(once string) (*api.Image, error) {
		ctx, cancel := untilSpent(ctx, g.ledger, once, ticketLife)
		defer cancel()
		image, err := g.importOnHost(ctx, in)
		return image, unlessCut(in, err)
	})
}

func (g *Gateway) importOnHost(ctx context.Context, in *connect.ClientStream[api.ImportImageRequest]) (image *api.Image, err error) {
	hosts, err := g.place(ctx, wish{})
	if err != nil {
		return nil, err
	}
	host, _ := hosts.offer()
	err = g.peer(host).do(ctx, func(ctx context.Context, p *peer) error {
		ctx, abort := context.WithCancel(ctx)
		defer abort()
		out, err := p.host.ImportImage(ctx)
		if err != nil {
			return err
		}
		for err = out.Send(in.Msg()); err == nil && in.Receive(); {
			err = out.Send(in.Msg())
		}
		if errors.Is(err, io.EOF) { // the host has answered early
			err = nil
		}
		if err = cmp.Or(in.Err(), err); err != nil {
			abort() // half an archive must not look like a whole one
			_, _ = out.CloseAndReceive()
			return err
		}
		image, err = out.CloseAndReceive()
		return err
	})
	return image, err
}
