"""Runs one scenario of docs/scale.md and prints its result as JSON."""

import argparse
import dataclasses
import json
import os
import random
import tempfile
from collections.abc import Callable
from pathlib import Path

from . import costs, flap, growth, operation_cost, overload, power_on, repair, stalls, zone
from .options import Options, Report


def add_common_options(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--dir", dest="directory", type=Path,
                        default=Path(tempfile.gettempdir(), f"reckon-scale-{os.getpid()}"),
                        help="created, and deleted unless the run fails")
    for flag, destination, default, description in [
        ("--nodes", "node_count", 600, "storage nodes, in racks of about 40"),
        ("--pgs", "pg_count", 32768, "placement groups"),
        ("--clients", "client_count", 20_000, "clients, each with its own epoch"),
        ("--objects", "object_count", 30_000, "preloaded objects"),
        ("--rate", "rate", 10_000, "operations per second"),
        ("--duration", "duration_s", 30, "seconds in the measured window"),
        ("--node-cores", "node_core_count", None, "cores for all nodes; None is 13 in 16"),
    ]:
        parser.add_argument(flag, dest=destination, type=int, default=default, help=description)
    parser.add_argument("--set", dest="overrides", action="append", default=[],
                        metavar="TABLE.KEY=VALUE", help="overrides a configuration key")
    parser.add_argument("--bench", dest="bench_options", action="append", default=[],
                        metavar="OPTION", help="for `reckon bench`, as in --bench=--threads=8")


def create_parser() -> argparse.ArgumentParser:
    root = argparse.ArgumentParser(prog="benchmarks/scale/run.sh", description=__doc__)
    subparsers = root.add_subparsers(required=True, metavar="SCENARIO")

    def add_scenario(name: str, measure: Callable[..., Report],
                     **defaults: int) -> argparse.ArgumentParser:
        parser = subparsers.add_parser(name, help=measure.__doc__, description=measure.__doc__,
                                       formatter_class=argparse.ArgumentDefaultsHelpFormatter)
        add_common_options(parser)
        parser.set_defaults(measure=measure, **defaults)
        return parser

    def add_period(parser: argparse.ArgumentParser, default: float) -> None:
        parser.add_argument("--period", dest="period_s", type=float, default=default,
                            help="mean seconds between two failures of a node")

    add_scenario("startup", costs.measure_startup, node_count=1000)
    add_scenario("power-on", power_on.measure_power_on, object_count=100_000).add_argument(
        "--empty-pgs", dest="empty_pg_count", type=int, default=0, help="in a second pool")
    add_scenario("idle", costs.measure_idle, duration_s=10)
    add_scenario("steady", costs.measure_steady)
    add_scenario("hot-key", costs.measure_hot_key, node_count=12, pg_count=512, rate=0,
                 duration_s=3, node_core_count=12)

    # A pg gets as many puts a second as with `video` at 800,000 ops/s on 32,768 pgs.
    parser = add_scenario("operation-cost", operation_cost.measure_operation_cost, node_count=24,
                          pg_count=64, client_count=4, object_count=1000, rate=150, duration_s=11)
    parser.add_argument("workload", choices=["get", "put"])

    parser = add_scenario("flap", flap.measure_flap, duration_s=600)
    parser.add_argument("fault", choices=flap.FAULTS)
    parser.add_argument("--independent", dest="is_independent", action="store_true",
                        help="each node of the rack flaps on its own schedule")
    parser.add_argument("--damping", choices=["on", "off"], default="on", help="flap damping")
    parser.add_argument("--min-epoch-rate", dest="min_epochs_per_minute", type=int, default=0,
                        help="epochs a minute; `reckon maintenance` adds those that the flap lacks")
    add_period(parser, default=10)

    parser = add_scenario("churn", flap.measure_churn, rate=200, duration_s=60)
    parser.add_argument("--epochs", dest="epoch_count", type=int, default=10_000,
                        help="epochs to run for, with one sample after each --duration")
    add_period(parser, default=2)

    parser = add_scenario("stall", stalls.measure_stall)
    parser.add_argument("fault", choices=["kill", "pause"])
    parser.add_argument("--leader", dest="includes_leader", action="store_true",
                        help="the monitor leader fails together with the node")
    add_scenario("zone", zone.measure_zone_failure, duration_s=60).add_argument(
        "fault", choices=["kill", "pause"])
    add_scenario("election", stalls.measure_election).add_argument(
        "fault", choices=["kill", "pause"])
    add_scenario("rolling-restart", stalls.measure_rolling_restart)
    add_scenario("degraded-node", stalls.measure_degraded_node, node_count=24, pg_count=1024,
                 duration_s=60).add_argument("fault", choices=["slow-disk", "packet-loss"])

    def add_layout(parser: argparse.ArgumentParser, rack_count: int) -> None:
        parser.add_argument("--erasure-code", dest="code", help="converts the pool, as in 8+3")
        parser.add_argument("--racks", dest="rack_count", type=int, default=rack_count,
                            help="racks, instead of those of about 40 nodes")

    parser = add_scenario("rack-repair", repair.measure_rack_repair, node_count=30, pg_count=1024,
                          client_count=64, rate=750, duration_s=15)
    add_layout(parser, rack_count=15)
    parser.add_argument("--link-mbit", type=int, default=50, help="of each node, in each direction")
    parser = add_scenario("zone-return", repair.measure_zone_return, node_count=18, pg_count=512,
                          client_count=64, rate=2000, duration_s=600)
    add_layout(parser, rack_count=9)
    parser.add_argument("fault", choices=["kill", "cut-off"])

    parser = add_scenario("growth", growth.measure_growth, rate=5000)
    parser.add_argument("--autoscale", dest="is_autoscaled", action="store_true",
                        help="the monitors choose the pg count")
    parser.add_argument("--join-only", dest="is_join_only", action="store_true",
                        help="ends 5 s after the last node has joined")
    parser.add_argument("--small-objects", dest="small_object_count", type=int, default=600_000,
                        help="objects of 256 bytes, beside those of the load")
    add_scenario("doubling", growth.measure_doubling, node_count=60, pg_count=1024)
    add_scenario("bulk-load", growth.measure_bulk_load, client_count=64, rate=5000,
                 duration_s=60).add_argument("--size", default="16KiB", help="of each object")
    add_scenario("many-pools", growth.measure_many_pools, duration_s=15)

    parser = add_scenario("overload", overload.measure_overload, node_count=6, pg_count=256,
                          object_count=5000, rate=0, duration_s=60, node_core_count=1)
    parser.add_argument("--connection-pools", dest="pool_count", type=int, default=500,
                        help="sets of connections that the clients share")
    parser.add_argument("--workload", default="video", help="as for `reckon bench`")
    add_scenario("reconnect", overload.measure_reconnect, node_count=1, pg_count=64,
                 client_count=19_000, object_count=1000, rate=4000, duration_s=3,
                 node_core_count=2)
    add_scenario("client-startup", overload.measure_client_startup, node_count=100, pg_count=4096,
                 object_count=1000, rate=40_000, duration_s=2, node_core_count=9)
    add_scenario("cold-connection", overload.measure_cold_connection, node_count=100,
                 client_count=4000, object_count=5000, rate=300, duration_s=10)
    return root


def main() -> None:
    parser = create_parser()
    arguments = vars(parser.parse_args())
    options = Options(**{field.name: arguments.pop(field.name)
                         for field in dataclasses.fields(Options)})
    if options.directory.exists():
        parser.error(f"--dir {options.directory} already exists")
    random.seed(0)
    print(json.dumps(arguments.pop("measure")(options, **arguments)))


main()
