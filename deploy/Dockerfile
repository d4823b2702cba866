# scripts/release builds an image with the same layout, and needs no Docker.
# UNTRIED: the build command has been run, but not under Docker.
#
#   docker build -f deploy/Dockerfile -t keelwright .
#   docker run --network host --user "$(id -u)" -v "$PWD/acceptor-0:/var/lib/keelwright" keelwright
FROM golang:1.26 AS build
WORKDIR /src
COPY . .
RUN --mount=type=cache,target=/go/pkg/mod CGO_ENABLED=0 GOWORK=off go -C cmd/keelwright build -trimpath -o /keelwright

FROM scratch
COPY --from=build /keelwright /keelwright
USER 65532:65532
ENV PATH=/ KEELWRIGHT_PROFILE=/var/lib/keelwright/acceptor.toml
EXPOSE 7400/udp 7400/tcp
ENTRYPOINT ["/keelwright"]
# The port of the metrics asks for no credential. For a scraper elsewhere, give a command with an address that only it can reach.
CMD ["serve", "--metrics", "127.0.0.1:7401", "--json"]
