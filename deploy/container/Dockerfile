# From the project's root: docker build --file deploy/container/Dockerfile --tag quorate .
FROM rust:1.95-bookworm AS build
RUN apt-get update && apt-get install --yes --no-install-recommends llvm-22 procps
WORKDIR /source
COPY Cargo.toml Cargo.lock ./
COPY crates crates
COPY deploy/optimised deploy/optimised
RUN deploy/optimised/build && strip target/optimised/quorate target/optimised/quorate-gate

FROM debian:bookworm-slim
COPY --from=build /source/target/optimised/quorate /source/target/optimised/quorate-gate /usr/bin/
COPY deploy/container/quorate-volume /usr/bin/
RUN install --directory --owner 7400 --group 7400 --mode 700 /var/lib/quorate
USER 7400:7400
VOLUME /var/lib/quorate
WORKDIR /var/lib/quorate
EXPOSE 7400 7401
CMD ["quorate-volume", "run"]
