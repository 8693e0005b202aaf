# From the repository's root:  docker build -f deploy/Dockerfile -t driftwood:0.1.0 .

FROM rust:1.95-bookworm AS build
WORKDIR /src
COPY . .
RUN cargo build --release --locked --package driftwood-cli && strip target/release/driftwood

FROM debian:bookworm-slim
COPY --from=build /src/target/release/driftwood /usr/local/bin/driftwood
# For fetching the keys of outside token issuers.
COPY --from=build /etc/ssl/certs/ca-certificates.crt /etc/ssl/certs/
RUN useradd --uid 7400 --no-create-home driftwood \
    && install -d -o driftwood /var/lib/driftwood /var/lib/driftwood-witness
USER 7400
WORKDIR /var/lib/driftwood
VOLUME /var/lib/driftwood
# Never back up or snapshot this one: see deploy/README.md.
VOLUME /var/lib/driftwood-witness
ENV DRIFTWOOD_WITNESS_DIR=/var/lib/driftwood-witness
# Set DRIFTWOOD_NAMES to the hosts by which clients reach it, for its certificate to name them.
# Clients, and other edges.
EXPOSE 7400 7401
ENTRYPOINT ["driftwood"]
CMD ["serve", "/etc/driftwood/app.sql", "--listen", "0.0.0.0:7400", "--log-json"]
