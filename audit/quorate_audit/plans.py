"""The faults for each shape of cluster, in order."""

from . import backups, clocks, errands, faults, locks, programs, rollbacks, strays, tenants
from .cluster import Shape

PLANS: dict[Shape, list[faults.Fault]] = {
    Shape("crashes", nodes=5): [
        faults.kill_minority,
        faults.pause_minority,
        faults.cut_off_minority,
        faults.wake_alone,
        faults.shifting_cuts,
        faults.kill_majority,
        faults.kill_all,
        faults.kill_under_ballast,
        programs.export_after_crashes,
        faults.spoil_minority,
        faults.forgetful_majority,
        faults.power_cut_with_lost_disks,
        faults.power_cut_with_one_good_copy,
        faults.power_cut_with_wiped_minority,
        faults.grow,
        faults.shrink,
        faults.power_cut_with_write_off,
    ],
    Shape("witnesses", nodes=15): [
        faults.pause_minority,
        faults.wake_alone,
        faults.kill_shard,
        faults.cut_off_shard,
        faults.kill_all_but_one_shard,
        faults.kill_all,
        faults.wipe_shard,
        faults.wipe_shard_majority,
        programs.wipe_shard_before_the_executor,
        faults.power_cut_with_lost_shard,
        faults.destroy_shard,
    ],
    Shape("rollbacks", nodes=15, clocks=True): [
        rollbacks.roll_back_shard_unseen,
        rollbacks.roll_back_shard_past_withdrawals,
        rollbacks.roll_back_shard_majority,
        rollbacks.roll_back_shard_and_clocks,
        strays.restore_stray_votes,
        rollbacks.roll_back_shard,
    ],
    Shape("clocks", nodes=5, clocks=True): [
        clocks.wrong_minority_clocks,
        clocks.wrong_majority_clocks,
        clocks.shorten_retention,
        clocks.wrong_minority_clocks,
        clocks.wrong_majority_clocks,
        faults.kill_all,
    ],
    Shape("restores", nodes=5): [
        errands.trick_shipped_clients,
        errands.watch_through_restarts,
        faults.late_copies,
        faults.rolling_restart,
        rollbacks.restore_stopped_fleet,
        rollbacks.restore_fleet_past_rotations,
    ],
    Shape("backups", nodes=5): [
        programs.kill_the_signer,
        programs.kill_the_executor,
        backups.restore_a_backup,
    ],
    Shape("tenants", nodes=5, tls=True, tenants=True): [
        tenants.change_scopes,
        tenants.exceed_quotas,
        tenants.crowd_a_shard,
    ],
    Shape("excuses", nodes=5, proxies=False): [
        faults.wipe_two_past_an_excused_node,
        faults.return_an_excused_node,
    ],
    Shape("strays", nodes=5, clocks=True): [
        *[strays.restore_stray_votes, strays.restore_stray_executions] * 2,
        strays.restore_stray_opens,
    ],
    Shape("threes", nodes=3, replicas=3): [
        faults.power_cut_with_wiped_minority,
        strays.restore_stray_votes,
        strays.restore_stray_opens,
    ],
    Shape("wipe", nodes=5): [rollbacks.wipe_fleet],
    Shape("locks", nodes=5, clocks=True): [
        locks.kill_during_locks,
        locks.restore_past_vetoes,
        locks.hasten_locks,
    ],
    Shape("tls", nodes=7, replicas=3, heal_after_s=3, tls=True): [
        faults.replace_token,
        faults.outstay_healing,
        faults.shifting_cuts,
        faults.remove_and_leave_running,
    ],
}
